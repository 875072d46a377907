package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func envelope(name any, volumes ...geo.Volume) *Commit {
	return restriction(name, volumes...).with(func(c *Commit) { c.Authority = Crewed })
}

// checkEnvelope is the model's part. Once an envelope stands, the model takes it for any restriction.
func (m model) checkEnvelope(t require.TestingT, p pool, party string, c *Commit) {
	v := p.send(party, c)
	require.NotContains(t, []Outcome{Refused, Costly, OverQuota}, v.Outcome)
	require.True(t, c.Plan.Len() == 1 || v.Outcome != Created && v.Outcome != Done)
	var count int64
	for _, e := range m {
		if e.Authority == Crewed && e.Owner == party {
			count++
		}
	}
	require.Equal(t, count*250_000, p.Usage(party).CrewedM2, "the traffic's are all small")
}

func TestAnEnvelopeIsNeverRefusedFlagsThoseBeneathAndLapses(t *testing.T) {
	p := newPool(t)
	medical := p.fly("b", flight("medical", disc(4600, 1200, 30, 0, hour)).priority(100))
	waiting, f := p.file("c", flight("waiting", disc(4600, 800, 30, 0, hour))), p.eastbound(4460)
	ahead := p.file("e", envelope("helicopter", rectangle(4400, 0, 500, 2000, 0, minute)))
	p.reload()
	for _, e := range []*Entry{medical, waiting, f} {
		require.Equal(t, ids(ahead), ids(p.Standing(e).Flags...))
	}
	p.must(Refused, "c", &Activate{ID: waiting.ID})
	p.must(Refused, "b", flight("urgent", disc(4600, 200, 30, 0, hour)).priority(100).key(ahead))
	p.replan(Done, run(4460, 1000, 3500, 1000, 0)...)
	p.must(Forbidden, "a", &Close{ID: ahead.ID, State: Ended, Source: FromRaw, Authority: Crewed})
	p.must(Forbidden, "a", envelope("helicopter", pad(0, minute)).over(ahead))

	p.must(Done, "a", &Close{ID: f.ID, State: Ended})
	p.tick(minute)
	require.Nil(t, p.Get(ahead.ID))
	require.Zero(t, p.Usage("e"))
	p.must(Done, "c", &Activate{ID: waiting.ID})
}

func TestAnEnvelopeIsSmallAndBrief(t *testing.T) {
	p, tall := newPool(t), pad(0, minute)
	tall.CeilingM = 1501
	for name, c := range map[string]*Commit{
		"long":        envelope(1, pad(-minute, 61*second)),
		"later":       envelope(1, pad(hour, hour+minute)),
		"wide":        envelope(1, disc(9000, 9000, 5100, 0, minute)),
		"tall":        envelope(1, tall),
		"two volumes": envelope(1, pad(0, minute), pad(0, minute)),
		"admitting":   envelope(1, pad(0, minute)).with(func(c *Commit) { c.Notice = &Notice{Admits: []ID{idOf(2)}} }),
		"a geozone":   envelope(1, pad(0, minute)).with(func(c *Commit) { c.Notice = &Notice{Zone: "a/b/c"} }),
		"a flight":    envelope(1, pad(0, minute)).with(func(c *Commit) { c.Kind = Reservation }),
	} {
		require.Equal(t, Invalid, p.send("b", p.fresh(c)).Outcome, name)
	}
}

func TestEnvelopesHaveAQuotaOfArea(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.CrewedKm2 = 2 })
	large := p.file("b", envelope("large", rectangle(0, 0, 1000, 1400, 0, minute)))
	p.file("b", envelope(1, pad(0, minute)))
	p.file("b", envelope(2, pad(0, minute)))
	p.must(OverQuota, "b", envelope(3, pad(0, minute)))
	p.file("c", envelope("a rival's", pad(0, minute)))
	p.must(OverQuota, "b", envelope("large", rectangle(0, 0, 1000, 1600, 0, minute)).over(large))
	p.must(Done, "b", envelope("large", rectangle(0, 500, 1000, 1200, 0, minute)).over(large))
	p.file("b", envelope(3, pad(0, minute)))
}

func TestAirlinersLeaveRoomForHelicopters(t *testing.T) {
	p := newPool(t)
	for i := range 45 {
		p.send("b", p.fresh(envelope(i, rectangle(0, 0, 1000, 5000, 0, minute))))
	}
	for i := range 25 {
		p.file("b", envelope(-1-i, rectangle(0, 0, 1000, 1720, 0, minute)))
	}
}
