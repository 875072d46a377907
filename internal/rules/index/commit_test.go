package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOverlapInTimeIsHalfOpen(t *testing.T) {
	p := newPool(t)
	first := p.file("a", flight("first", pad(10*hour, 11*hour)))
	v := p.must(Refused, "b", flight("second", pad(10*hour+30*minute, 11*hour+30*minute)))
	require.Equal(t, []*Entry{first}, v.Conflicts)
	require.Equal(t, []*Entry{first}, v.Missed)
	v = p.must(Refused, "a", flight("own", pad(10*hour, 11*hour)).key(first))
	require.Empty(t, v.Missed, "a whole key does not excuse a conflict")
	p.file("b", flight("second", pad(11*hour, 12*hour)))
}

func TestRefusalListsOnlyTheMissedToken(t *testing.T) {
	p := newPool(t)
	one, other := p.file("a", flight(1, pad(0, minute))), p.file("b", flight(2, pad(minute, hour)))
	urgent := flight("urgent", pad(0, hour)).priority(100)
	v := p.must(Refused, "c", urgent.key(one))
	require.Equal(t, []*Entry{other}, v.Missed)
	require.Empty(t, v.Conflicts)
	v = p.must(Created, "c", urgent.key(one, other, &Entry{Token: Token{1}}))
	require.ElementsMatch(t, []*Entry{one, other}, v.Outranks)
	require.Equal(t, Standing{Flags: []*Entry{v.Entry}}, p.Standing(one))
}

func TestDisjointFlightsFiledAtOnceAllPassWithDifferentTokens(t *testing.T) {
	p := newPool(t)
	var prepared []any
	for i := range 20 {
		c := flight(i, disc(1000+61*float64(i), 1000, 30, 0, hour))
		c.Nonce = [16]byte{1}
		prepared = append(prepared, p.Prepare("a", Encode(c)))
	}
	tokens := map[Token]bool{}
	for _, c := range prepared {
		v := p.Apply("a", c).(*Verdict)
		require.Equal(t, Created, v.Outcome)
		tokens[v.Entry.Token] = true
	}
	require.Len(t, tokens, 20)
}

func TestChangeNeedsIfMatchButNotItsOwnTokenInTheKey(t *testing.T) {
	p := newPool(t)
	old := p.file("a", flight("f", pad(0, hour)))
	change := flight("f", pad(minute, hour))
	p.must(NeedsToken, "a", change)
	p.must(WrongToken, "a", change.over(&Entry{Token: ParseToken("made up")}))
	p.must(Forbidden, "b", change.over(old))
	p.must(NotFound, "a", flight("other", pad(2*hour, 3*hour)).over(old))
	changed := p.must(Done, "a", change.over(old)).Entry
	require.NotEqual(t, old.Token, changed.Token, "one commit binds the token to the volumes")

	p.file("b", flight("rival", pad(0, minute)))
	p.must(Refused, "a", flight("f", pad(0, hour)).over(changed))
	require.Same(t, changed, p.Get(old.ID), "a refusal leaves the old plan in force")
}

func TestRetryLearnsTheOutcome(t *testing.T) {
	p := newPool(t)
	create := flight("f", pad(0, hour)).with(func(c *Commit) { c.Fingerprint[0] = 1 })
	created := p.file("a", create)
	require.Same(t, created, p.must(Repeated, "a", create).Entry)

	change := flight("f", pad(0, minute)).over(created).with(func(c *Commit) { c.Fingerprint[0] = 2 })
	changed := p.must(Done, "a", change).Entry
	require.Same(t, changed, p.must(Repeated, "a", change).Entry)
	p.must(NeedsToken, "a", create)

	p.must(Done, "a", &Activate{ID: create.ID})
	p.must(Repeated, "a", &Activate{ID: create.ID})
	p.must(WrongToken, "a", change)
	p.must(WrongToken, "a", change.over(changed))
}

func TestDelayedFirstTryCannotLand(t *testing.T) {
	p := newPool(t)
	rival := p.file("b", flight("rival", pad(0, hour)))
	firstTry := p.fresh(flight("f", pad(0, hour)))
	p.must(Refused, "a", flight("f", pad(0, hour)))
	p.must(Done, "b", &Close{ID: rival.ID, State: Cancelled})
	require.Equal(t, Superseded, p.send("a", firstTry).Outcome, "after its retry was refused")

	firstTry = p.fresh(flight("g", pad(0, hour)))
	p.must(NotFound, "a", &Close{ID: idOf("g"), State: Cancelled})
	for s := range int64(30) {
		p.tick(s * second)
		p.reload()
		require.Equal(t, Superseded, p.send("a", firstTry).Outcome, "after it was cancelled")
	}
	require.Greater(t, p.Floor(), firstTry.(*Commit).Basis)
	require.LessOrEqual(t, len(p.state.Load().fence.generations), 12)
}

func TestRivalCannotFenceAnOwnerOut(t *testing.T) {
	p := newPool(t)
	cancel := p.fresh(&Close{ID: p.file("a", flight("f", pad(0, hour))).ID, State: Cancelled})
	p.must(Forbidden, "b", &Close{ID: idOf("f"), State: Cancelled})
	require.Equal(t, Done, p.send("a", cancel).Outcome)
}

func TestTombstonesLastUntilArchived(t *testing.T) {
	p := newPool(t)
	for i := range 3 {
		p.must(Done, "a", &Close{ID: p.file("a", flight(i, pad(0, hour))).ID, State: Cancelled})
	}
	p.must(Gone, "a", flight(0, pad(0, hour)))
	p.must(Gone, "a", &Activate{ID: idOf(0)})
	p.must(Repeated, "a", &Close{ID: idOf(0), State: Cancelled})
	p.reload()
	closed := p.Tombstones("a", 0, 2)
	require.Equal(t, []ID{idOf(0), idOf(1)}, ids(closed...))
	require.Equal(t, []ID{idOf(2)}, ids(p.Tombstones("a", closed[1].Cursor, 10)...))

	p.must(Done, "b", &Forget{Through: closed[1].Cursor})
	require.NotNil(t, p.Get(idOf(0)))
	p.must(Done, "a", &Forget{Through: closed[1].Cursor})
	require.Nil(t, p.Get(idOf(0)))
	require.Equal(t, closed[1].Cursor, p.Forgotten("a"))
	p.must(Behind, "a", flight(0, pad(0, hour)))
	p.file("a", flight(4, pad(0, hour)).with(func(c *Commit) { c.ArchivedThrough = closed[1].Cursor }))
}

func TestRawIDCanBeUsedAgainByItsProviderAlone(t *testing.T) {
	p := newPool(t)
	raw := flight("r", pad(0, hour)).with(func(c *Commit) { c.Source = FromRaw })
	p.file("a", raw)
	p.must(Forbidden, "a", &Close{ID: raw.ID, State: Cancelled, Source: FromFlight})
	p.must(Done, "a", &Close{ID: raw.ID, State: Cancelled, Source: FromRaw})
	require.Equal(t, Usage{}, p.Usage("a"))
	p.must(Forbidden, "b", raw)
	p.file("a", raw)
}

func TestLimitsOnACommit(t *testing.T) {
	p := newPool(t)
	p.must(Invalid, "a", flight("past", pad(-hour, 0)))
	p.must(Invalid, "a", flight("far", pad(maxAhead+1, maxAhead+hour)))
	p.must(Invalid, "a", flight("endless", pad(0, MaxEndAhead+1)))
	p.must(Invalid, "a", flight("negative", pad(0, hour)).priority(-1))
	p.must(Invalid, "a", flight("long", pad(0, hour)).window(MaxWindow+1))
	p.must(Invalid, "a", flight("fine", pad(0, 1)).window(hour))
	p.must(Invalid, "a", &Commit{ID: idOf("empty")})
	p.must(Forbidden, "e", flight("rank", pad(0, hour)).priority(1))
	p.must(Forbidden, "stranger", flight("f", pad(0, hour)))
	p.file("a", flight("started", pad(-hour, 1)))
	p.file("a", flight("month", pad(30*24*hour, 31*24*hour)))
}

func TestClaimLetsAnEmergencyPastChangingTokens(t *testing.T) {
	p := newPool(t)
	low := p.file("a", flight("low", pad(0, hour)))
	urgent := flight("urgent", pad(0, 2*hour)).priority(100).key(low)
	low = p.must(Done, "a", flight("low", pad(1, hour)).over(low)).Entry
	missed := p.must(Refused, "b", urgent).Missed

	p.reload()
	p.must(Deferred, "a", flight("low", pad(2, hour)).over(low))
	p.must(Deferred, "a", &Activate{ID: low.ID})
	p.must(Deferred, "c", flight("new", pad(hour, 2*hour)))
	p.file("c", flight("beside", pad(2*hour, 3*hour)))
	require.Len(t, p.Query(everywhere(t), ID{}, 100).Matches, 2, "no read shows a claim")

	p.file("b", urgent.key(missed...))
	require.Zero(t, p.state.Load().claims.Len())
}

func TestClaimLapsesEvenIfPoolTimeStandsStill(t *testing.T) {
	for _, stepUS := range []int64{second / 4, 0} {
		p := newPool(t)
		low := p.file("a", flight("low", pad(0, hour)))
		p.must(Refused, "b", flight("urgent", pad(0, hour)).priority(100))
		p.tick(stepUS)
		p.must(Deferred, "a", &Activate{ID: low.ID})
		for i := range int64(8) {
			p.tick(i * stepUS)
		}
		p.must(Done, "a", &Activate{ID: low.ID})
	}
}

func TestFlyingDroneKeepsOnlyTheOverlapsItHas(t *testing.T) {
	p := newPool(t)
	flying := p.fly("a", flight("flying", pad(0, hour)))
	waiting := p.file("a", flight("waiting", pad(hour, 2*hour)))
	urgent := p.file("b", flight("urgent", pad(0, 2*hour)).priority(100).key(flying, waiting))
	later := p.file("b", flight("later", disc(5000, 1000, 30, 0, hour)).priority(100))

	require.Equal(t, []*Entry{urgent}, p.must(Refused, "a", &Activate{ID: waiting.ID}).Conflicts)
	p.must(Refused, "a", flight("waiting", pad(hour, hour+minute)).over(waiting).key(urgent))
	wider := flight("flying", pad(0, hour), disc(5000, 1000, 30, 0, hour)).over(flying).key(urgent, later)
	require.Equal(t, []*Entry{later}, p.must(Refused, "a", wider).Conflicts)
	change := flight("flying", pad(0, minute)).over(flying)
	p.must(Refused, "a", change.priority(100).key(urgent))
	require.Equal(t, []Token{urgent.Token}, p.Key(change))
	v := p.must(Done, "a", change.key(urgent))
	require.Equal(t, []*Entry{urgent}, v.Flags)
	require.Equal(t, Activated, v.Entry.State)

	p.must(Done, "b", &Close{ID: urgent.ID, State: Ended})
	p.must(Done, "a", &Activate{ID: waiting.ID})
}

func TestStandardReferences(t *testing.T) { aroundGate5(t, checkStandardReferences) }

func checkStandardReferences(t *testing.T, gated bool, version func(*charter.Charter)) {
	p := newPool(t, version)
	put := func(name string, kind Kind, standard Standard, start int64) *Verdict {
		c := flight(name, pad(start, start+hour))
		c.Kind, c.Source, c.Standard = kind, FromStandard, &standard
		return p.ApplyPrepared("a", p.PrepareCommand("a", c))
	}
	plain := Standard{Undeclared: true}
	p.file("b", flight("native", pad(hour, 2*hour)))
	require.Equal(t, Token{7}, put("one", Reservation, Standard{Token: Token{7}, Undeclared: true}, 0).Entry.Token)
	require.Equal(t, Refused, put("two", Reservation, plain, 0).Outcome)

	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Standard.PlainOverlap = true }))
	require.Equal(t, Created, put("two", Reservation, plain, 0).Outcome)
	require.Equal(t, Refused, put("declared", Reservation, Standard{}, 0).Outcome)
	if over := put("two", Reservation, plain, hour); gated {
		require.Equal(t, Refused, over.Outcome)
	} else {
		require.True(t, over.Entry.Shared)
		require.Len(t, p.Standing(p.Get(idOf("native"))).Flags, 1)
	}
	require.NoError(t, p.Verify())
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Standard.PlainOverlap = false }))
	require.Equal(t, Refused, put("two", Reservation, plain, hour).Outcome)
	require.Equal(t, Done, put("two", Hazard, Standard{State: Contingent}, hour).Outcome)
	require.Equal(t, Refused, put("two", Reservation, Standard{State: Activated}, hour).Outcome)
	require.NoError(t, p.Verify())

	p.must(Forbidden, "a", &Close{ID: idOf("one"), State: Cancelled, Source: FromRaw})
	remove := &Close{ID: idOf("one"), State: Cancelled, Source: FromStandard, Standard: true}
	p.must(Invalid, "a", remove) // The mark does not survive encoding.
	require.Equal(t, Done, p.ApplyPrepared("a", p.PrepareCommand("a", remove)).Outcome)
}
