package index

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// fire is a restriction round the pad for an hour, which admits the named flights.
func fire(admitted ...any) *Commit {
	return restriction("fire", disc(1000, 1000, 500, 0, hour)).with(func(c *Commit) {
		c.Notice = &Notice{Reason: "A barn is on fire"}
		for _, name := range admitted {
			c.Notice.Admits = append(c.Notice.Admits, idOf(name))
		}
		slices.SortFunc(c.Notice.Admits, ID.Compare)
	})
}

func TestARestrictionAdmitsOnlyTheFlightsThatItNames(t *testing.T) {
	p := newPool(t)
	closed := p.file("a", fire("engine", "ladder"))
	p.reload()
	require.Equal(t, closed.Notice, p.Get(closed.ID).Notice)
	require.Equal(t, ids(closed), ids(p.must(Refused, "b", flight("press", pad(0, 60*second)).priority(100)).Conflicts...))
	require.Equal(t, Refused, p.Check("b", flight("press", pad(0, 60*second))).Outcome)
	require.Equal(t, Done, p.Check("b", flight("engine", pad(0, 60*second))).Outcome)

	engine := p.fly("b", flight("engine", pad(0, 60*second)).window(hour))
	require.Zero(t, engine.Delay)
	require.Empty(t, p.Standing(engine).Flags)
	require.Equal(t, ids(engine), ids(p.must(Refused, "b", flight("ladder", pad(0, 60*second))).Conflicts...), "admitted flights still keep apart")
	require.Equal(t, Refused, p.Check("c", flight("engine", pad(120*second, 180*second))).Outcome, "a rival cannot borrow the admission")

	closed = p.must(Done, "a", fire("ladder").over(closed)).Entry
	require.Equal(t, ids(closed), ids(p.Standing(engine).Flags...))
	require.NoError(t, p.Verify())
}

func TestAPermanentRestrictionOutlastsEveryHorizon(t *testing.T) {
	p := newPool(t)
	always := pad(0, 60*second)
	always.End = NoEnd
	p.must(Invalid, "a", flight("squatter", always))
	closed := p.file("a", fire().with(func(c *Commit) { c.Plan = plan(always) }))
	require.True(t, closed.Permanent())
	const later = 20 * 366 * 24 * hour
	p.tick(later)
	p.reload()
	require.Equal(t, ids(closed), ids(p.must(Refused, "b", flight("late", pad(later, later+second)).window(hour)).Conflicts...))
}

func TestANoticeIsBounded(t *testing.T) {
	p := newPool(t)
	for _, bad := range []Notice{
		{Reason: strings.Repeat("x", MaxReasonBytes+1)}, {Reason: "\xff"}, {Zone: strings.Repeat("x", MaxZoneBytes+1)},
		{Admits: []ID{{2}, {1}}}, {Admits: []ID{{}}}, {Admits: make([]ID, MaxAdmits+1)},
	} {
		p.must(Invalid, "a", fire().with(func(c *Commit) { c.Notice = &bad }))
	}
}

func TestAnAdmissionEndsWithAnIntentOrARawReservation(t *testing.T) {
	p := newPool(t)
	closed := p.file("a", fire("raw", "intent"))
	raw := &Commit{ID: idOf("raw"), Source: FromRaw, Plan: plan(pad(0, 60*second))}
	p.file("b", raw)
	intent := &Commit{ID: idOf("intent"), Source: FromStandard, Plan: plan(pad(120*second, 600*second)), Standard: &Standard{Token: Token{1}}}
	require.Equal(t, Created, p.ApplyPrepared("b", p.PrepareCommand("b", intent)).Outcome)
	p.tick(100 * second)
	require.Equal(t, []ID{intent.ID}, p.Get(closed.ID).Notice.Admits)
	p.must(Refused, "b", raw.with(func(c *Commit) { c.Plan = plan(pad(700*second, 800*second)) }))
	p.ApplyPrepared("b", p.PrepareCommand("b", &Close{ID: intent.ID, State: Ended, Source: FromStandard, Standard: true}))
	require.Empty(t, p.Get(closed.ID).Notice.Admits)
	require.NoError(t, p.Verify())
}
