package index

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

var dronesPass = []byte("pass")

// signing activates a flight whose drone has dronesPass.
func (p pool) signing(c *Commit) *Entry {
	f := p.file("a", c)
	p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(dronesPass)})
	return f
}

func signReport(f *Entry, r Report) *Signatures { return signHeight(f, r, SignedHeight{}) }

func signHeight(f *Entry, r Report, height SignedHeight) *Signatures {
	key, g := signerOf(dronesPass), &Signatures{Height: height}
	copy(g.Public[:], key[ed25519.SeedSize:])
	c := &Sight{ID: f.ID, Dated: r.Time, Device: deviceOf(r.Source), Parked: r.Parked}
	if !r.OnGround {
		c.Course = offPlan
	}
	for fine, signature := range map[bool][]byte{false: g.Coarse[:], true: g.Fine[:]} {
		g.put(c, r, fine)
		copy(signature, ed25519.Sign(key, c.signedText()))
	}
	return g
}

// attested returns what an honest rival logs for a report that the drone has signed.
func (p pool) attested(f *Entry, r Report) *Sight {
	c, _ := p.Judge(p.Get(f.ID), r)
	p.Attest(p.Get(f.ID), c, r, signReport(f, r))
	return c
}

func (p pool) aloftAt(xM float64) Report {
	return Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present()}
}

func TestALiarCannotMoveOrLandADroneThatSigns(t *testing.T) {
	home := fixAt(at(1000, 1000), 50, 1)
	for name, lie := range map[string]func(c *Sight){
		"it has landed":             func(c *Sight) { c.Course = noCourse },
		"it is parked":              func(c *Sight) { c.Course, c.Parked = noCourse, true },
		"it is elsewhere":           func(c *Sight) { c.Fix = home },
		"it is higher":              func(c *Sight) { c.AltitudeM += 500 },
		"its height is not signed":  func(c *Sight) { c.AltitudeM, c.Signed.Height.Base = 550, Unsigned },
		"it is later":               func(c *Sight) { c.Dated, c.Through = c.Dated+second, c.Dated+second },
		"it is another source":      func(c *Sight) { c.Device++ },
		"the signature is a proof":  func(c *Sight) { c.Signed, c.Course = nil, noCourse },
		"it is in its plan":         func(c *Sight) { c.Course, c.Volumes, c.Until = inPlan, []int{0}, t0+hour },
		"it is in an earlier plan":  func(c *Sight) { c.Course = inPlan },
		"it is near its plan":       func(c *Sight) { c.Course = nearPlan },
		"it is over its pad":        func(c *Sight) { c.Volumes, c.OnPad = []int{0}, true },
		"its place stands for more": func(c *Sight) { c.Through += longestStand },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.signing(flight("f", disc(1000, 1000, 30, 0, hour)))
			p.must(Done, "b", p.attested(f, p.aloftAt(1400)))
			p.tick(second)
			c := p.attested(f, p.aloftAt(1400))
			lie(c)
			require.False(t, p.send("b", c).Outcome.OK())
			p.reload()
			require.True(t, p.guards(f, 1800, 1000))
		})
	}
}

func TestALiarCannotConvertAHeightAsItLikes(t *testing.T) {
	const aboveM = 400
	for _, base := range []HeightBase{OnSea, OnEllipsoid} {
		p := newPool(t)
		f := p.signing(flight("f", disc(1000, 1000, 30, 0, hour)))
		inside, above := p.aloftAt(1000), p.aloftAt(1000)
		level, _ := new(heights.Site).Level(client.AboveSeaLevel, &geo.Volume{Center: above.Point, RadiusM: 1})
		above.AltitudeM = aboveM + map[HeightBase]float64{OnSea: level.LowM}[base]
		g := signHeight(f, above, SignedHeight{base, aboveM})
		send := func(r Report) *Verdict {
			c, _ := p.Judge(p.Get(f.ID), r)
			p.Attest(p.Get(f.ID), c, r, g)
			return p.send("b", c)
		}
		require.False(t, g.Cover(f.ID, inside))
		require.False(t, send(inside).Outcome.OK())
		require.True(t, g.Cover(f.ID, above))
		require.Equal(t, Nonconforming, send(above).Entry.State)
	}
}

func TestALiarCannotMisjudgeASignedReportFromInsideThePlan(t *testing.T) {
	for name, lie := range map[string]func(p pool, f *Entry) *Sight{
		"the plan never pauses": func(p pool, f *Entry) *Sight {
			c := p.attested(f, p.aloftAt(1000))
			c.Until += hour
			return c
		},
		"it is in a volume that has not begun": func(p pool, f *Entry) *Sight {
			c := p.attested(f, p.aloftAt(1000))
			c.Volumes = []int{1}
			return c
		},
		"its fix is good": func(p pool, f *Entry) *Sight {
			r := p.aloftAt(1000)
			r.ErrorM = 200
			c := p.attested(f, r)
			c.Blur = Blur{}
			return c
		},
		"a place in the plan stands for a stray": func(p pool, f *Entry) *Sight {
			p.must(Done, "b", p.attested(f, p.aloftAt(1000)))
			c := p.attested(f, p.aloftAt(1200))
			c.Stands = p.Get(f.ID).Places.Newest().seq
			return c
		},
		"a stray that is 45 m out is back": func(p pool, f *Entry) *Sight {
			p.must(Done, "b", p.attested(f, p.aloftAt(1200)))
			p.tick(second)
			r := p.aloftAt(1075)
			c := p.attested(f, r)
			signReport(f, r).put(c, r, false)
			c.Course, c.Volumes, c.Until = inPlan, []int{0}, t0+minute
			return c
		},
		"a report that was kept back ends a silence": func(p pool, f *Entry) *Sight {
			c := p.attested(f, p.aloftAt(1000))
			p.tick(2 * minute)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.signing(flight("f", disc(1000, 1000, 30, 0, 10*minute), disc(1000, 1000, 30, 20*minute, hour)))
			require.False(t, p.send("b", lie(p, f)).Outcome.OK())
		})
	}
}

func TestASecondProviderUndoesALiarsJudgement(t *testing.T) {
	p := newPool(t)
	f := p.signing(flight("f", disc(1000, 1000, 30, 0, hour)))
	lie := func() *Verdict {
		p.tick(second)
		r := p.aloftAt(1045)
		c := p.attested(f, r)
		signReport(f, r).put(c, r, false)
		c.Course, c.Volumes, c.Until, c.Stands = inPlan, []int{0}, t0+hour, 0
		return p.send("b", c)
	}
	require.True(t, lie().Outcome.OK())
	require.False(t, p.guards(f, 1045, 1000))
	p.tick(second)
	p.must(Done, "c", p.attested(f, p.aloftAt(1045)))
	require.False(t, lie().Outcome.OK())
	require.True(t, p.guards(f, 1045, 1000))
}

// The index takes every true report, with the course that its node has found, and is told a punctual drone's position only to 100 m.
func TestASignedReportIsJudgedAsAnyOther(t *testing.T) {
	for seed := range uint64(20) {
		p, random := newPool(t), rand.New(rand.NewPCG(seed, 0))
		f := p.signing(flight("f", disc(500, 1000, 30, 0, hour), rectangle(400, 950, 3200, 100, 10*second, hour), disc(3500, 1000, 30, 20*second, hour+second)))
		for n := range int64(60) {
			p.tick(n * 3 * second)
			r := Report{Point: at(480+float64(n)*20*random.Float64(), 1000), AltitudeM: 50, Time: p.Present()}
			if isWild := seed%2 == 1; isWild {
				r.Point, r.AltitudeM = at(400+200*random.Float64(), 880+240*random.Float64()), 200*random.Float64()-20
				r.OnGround, r.ErrorM = random.IntN(8) == 0, float64(random.IntN(2))*40*random.Float64()
			}
			plain, _ := p.Judge(p.Get(f.ID), r)
			c := p.attested(f, r)
			require.Equal(t, plain.Course, c.Course)
			if e := p.Get(f.ID); c.Course == inPlan && e.State == Activated && seed%2 == 0 && !e.Places.of(c.Device).anyAstray() {
				require.False(t, c.Signed.Fine)
			}
			p.must(Done, "b", c)
		}
	}
}
