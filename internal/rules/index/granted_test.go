package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAClosureSparesWhatIsHeldAndTheDronesThatAreFlying(t *testing.T) {
	const day = 24 * hour
	elsewhere := func(start, end int64) geo.Volume { return disc(9000, 9000, 2000, start, end) }
	home := func(start, end int64) geo.Volume { return disc(stripM+5000, 1000, 30, start, end) }
	type plans = []geo.Volume
	for name, c := range map[string]struct {
		old, next plans
		want      Outcome
	}{
		"grounded, to another place":      {plans{pad(day, 2*day)}, plans{elsewhere(day, 2*day)}, Refused},
		"grounded, to another time":       {plans{pad(day, 2*day)}, plans{pad(0, hour)}, Refused},
		"grounded, to less":               {plans{pad(day, 2*day)}, plans{pad(day, day+hour), home(0, hour)}, Done},
		"flying, to another place":        {plans{pad(0, hour)}, plans{pad(0, hour), elsewhere(hour, 2*hour)}, Done},
		"flying, to a flight after this":  {plans{pad(0, hour)}, plans{pad(0, hour), elsewhere(day, 2*day)}, Refused},
		"flying, to tomorrow":             {plans{pad(0, hour)}, plans{elsewhere(day, 2*day)}, Refused},
		"flying, and there only tomorrow": {plans{home(0, hour), pad(day, 2*day)}, plans{elsewhere(0, hour)}, Refused},
		"flying, and out of it already":   {plans{pad(0, second), home(second, hour)}, plans{elsewhere(0, hour)}, Refused},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.fly("b", flight("f", c.old...))
			p.must(Done, "a", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
			p.tick(5 * second)
			next := flight("f", c.next...).over(f)
			require.Equal(t, c.want, p.Check("b", next).Outcome)
			p.must(c.want, "b", next)
		})
	}
}

func TestAnAdmissionEndsWithItsFlight(t *testing.T) {
	p := newPool(t)
	c := flight("f", pad(0, hour))
	admitting := restriction("r", pad(0, 2*hour)).with(func(r *Commit) { r.Notice, r.Fingerprint = &Notice{Admits: []ID{c.ID}}, Fingerprint{1} })
	r := p.file("a", admitting)
	p.file("b", c)
	p.reload()
	again := c.with(func(c *Commit) { c.ArchivedThrough, c.Basis = p.Cursor()+10, p.Seq()+2 })
	prepared := p.Prepare("b", Encode(again))
	p.must(Done, "b", &Close{ID: c.ID, State: Ended})
	p.must(Done, "b", &Forget{Through: p.Cursor()})
	require.Equal(t, ids(r), ids(p.Apply("b", prepared).(*Verdict).Conflicts...))
	require.NotEqual(t, r.Token, p.Get(r.ID).Token)

	p.must(Done, "a", admitting.with(func(r *Commit) { r.IfMatch = anyToken }))
	p.file("b", again)
	require.NoError(t, p.Verify())
}

func TestOnlyTheTokenThatActivatedAPlanRepeatsItsActivation(t *testing.T) {
	p := newPool(t)
	first := p.file("a", flight("f", pad(0, hour)))
	moved := p.must(Done, "a", flight("f", pad(hour, 2*hour)).over(first)).Entry
	f := p.must(Done, "a", &Activate{ID: first.ID, IfMatch: moved.Token}).Entry
	p.reload()
	p.must(WrongToken, "a", &Activate{ID: f.ID, IfMatch: first.Token})
	for _, token := range []Token{{}, moved.Token, f.Token} {
		p.must(Repeated, "a", &Activate{ID: f.ID, IfMatch: token})
	}
	p.must(Done, "a", flight("f", pad(0, hour)).over(f))
	p.must(WrongToken, "a", &Activate{ID: f.ID, IfMatch: moved.Token})
}

func TestAnOldSecretEndsNothingEvenAtTheFlightsOwnProvider(t *testing.T) {
	p := newPool(t)
	f := p.file("a", flight("f", pad(0, hour)).with(func(c *Commit) { c.EndHash = Secret{2}.Hash() }))
	p.must(Forbidden, "a", &Close{ID: f.ID, State: Ended, Secret: Secret{1}})
	p.must(Done, "a", &Close{ID: f.ID, State: Ended, Secret: Secret{2}})
}

// halfway returns a drone in the air, the request that filed it, and one that gives back half of its time.
func (p pool) halfway() (*Entry, *Commit, *Sight) {
	c := flight("f", pad(0, hour)).with(func(c *Commit) { c.Fingerprint = Fingerprint{1} })
	f := p.fly("a", c)
	return f, c, p.givingBack(f, 1000, Cut{Sooner: 30 * minute})
}

func (p pool) givingBack(f *Entry, xM float64, cuts ...Cut) *Sight {
	c, _ := p.Judge(p.Get(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), GivesBack: true, Cuts: cuts})
	return c
}

func TestThePlanThatWasGivenBackIsNoRepeat(t *testing.T) {
	p := newPool(t)
	_, c, give := p.halfway()
	f := p.must(Done, "a", give).Entry
	p.reload()
	p.must(NeedsToken, "a", c)
	again := c.over(f).with(func(c *Commit) { c.IfMatch = anyToken })
	require.Equal(t, c.Plan.Volumes(), p.must(Done, "a", again).Entry.Plan.Volumes())
	p.must(Repeated, "a", again)
}

func TestAChangeThatHasGivenBackIsRepeatedByTheTokenThatItReplaced(t *testing.T) {
	p := newPool(t)
	f, c, _ := p.halfway()
	change := c.over(f).with(func(c *Commit) { c.Fingerprint[0]++ })
	p.must(Done, "a", change)
	p.tick(7 * second)
	f = p.must(Done, "a", p.givingBack(f, 1000, Cut{Sooner: 30 * minute})).Entry
	require.True(t, f.GivenBack)
	p.reload()
	require.Equal(t, f.Token, p.must(Repeated, "a", change).Entry.Token)
	p.must(WrongToken, "a", change.with(func(c *Commit) { c.Fingerprint[0]++ }))
}

func TestNothingIsGivenBackUnderAClaim(t *testing.T) {
	p := newPool(t)
	f, _, give := p.halfway()
	urgent := flight("urgent", pad(minute, 2*minute)).priority(1)
	p.must(Refused, "b", urgent)
	require.Equal(t, f.Token, p.must(Done, "a", give).Entry.Token)
	p.file("b", urgent.key(f))
	p.tick(10 * second)
	require.NotEqual(t, f.Token, p.must(Done, "a", p.givingBack(f, 1000, give.Cuts...)).Entry.Token)
}

func TestNothingIsGivenBackAcrossAHandoff(t *testing.T) {
	p := newPool(t)
	f := p.fly("b", flight("f", pad(0, hour)))
	give := p.givingBack(f, 1000, Cut{Sooner: minute})
	p.must(Done, "a", &Handoff{ID: f.ID})
	require.Equal(t, f.Token, p.must(Done, "b", give).Entry.Token)
}

func TestAFlightAboveALoweredPriorityMayStillShrink(t *testing.T) {
	p := newPool(t)
	f := p.file("b", flight("f", pad(0, hour)).priority(50))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Providers[1].MaxPriority = 10 }))
	p.must(Forbidden, "b", flight("f", pad(minute, hour+1)).priority(50).over(f))
	p.must(Forbidden, "b", flight("f", pad(minute, hour)).priority(51).over(f))
	p.must(Forbidden, "b", flight("f", pad(minute, hour)).priority(50).window(hour).over(f))
	p.must(Done, "b", flight("f", disc(1000, 1000, 20, minute, hour)).priority(50).over(f))
}

func TestARestrictionFollowsItsAuthority(t *testing.T) {
	p := newPool(t)
	r, lifted := p.file("a", restriction("r", pad(0, hour))), p.file("a", restriction("lifted", pad(0, hour)))
	lift := &Close{ID: lifted.ID, State: Cancelled, Source: FromRaw, Authority: "fire"}
	p.must(Forbidden, "b", lift)
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Authorities[0].Provider = "b" }))
	p.must(Forbidden, "a", lift)
	p.must(Done, "b", lift)
	require.Equal(t, "b", p.must(Done, "b", restriction("r", pad(0, minute)).over(r)).Entry.Owner)
	require.Zero(t, p.Usage("a").StoredBytes)
}

func TestWhatV040GrantedIsRepeatedAfterAnUpgrade(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	for _, party := range parties {
		former(party, &Clock{Now: t0})
	}
	fly := func(xM float64) (c *Commit, filed, flying *Entry) {
		c = flight(xM, disc(xM, 1000, 500, 0, hour)).with(func(c *Commit) { c.Fingerprint = Fingerprint{1} })
		filed = former("a", c)
		flying = former("a", &Activate{ID: c.ID, IfMatch: filed.Token})
		seen := rounded(at(xM, 1000), 50)
		seen.Time = t0
		return c.with(func(c *Commit) { c.IfMatch = anyToken }), filed, former("a", &formerSight{[]formerSighter{{c.ID, flying.Token, seen}}})
	}
	whole, filed, _ := fly(1000)
	halved, _, f := fly(9000)
	former("a", &formerGiveBack{ID: f.ID, IfMatch: f.Token, Sighted: f.Seen.Seq, Cuts: []Cut{{Sooner: 30 * minute}}})
	p.reload()

	p.must(Repeated, "a", &Activate{ID: filed.ID, IfMatch: filed.Token})
	p.must(Repeated, "a", whole)
	require.Equal(t, halved.Plan.Volumes(), p.must(Done, "a", halved).Entry.Plan.Volumes())
}
