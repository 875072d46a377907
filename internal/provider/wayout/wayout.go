// Package wayout finds and files the way out for a drone that a restriction, a hazard or a higher priority has caught.
//
// The index lets such a drone leave or land, and says how far and how soon (exit.go there). This package only
// proposes: it draws straight exits and a landing (way.go), and puts them to the index as dry runs, the quickest
// first (search.go). The one that is taken is filed as any change of plan is, so a Guide keeps nothing.
package wayout

import (
	"cmp"
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// offered is how many ways are filed together. Drones that one closure has caught ask at once, and may all find the same gap.
const offered = 3

// Flights is what a Guide needs of its provider. provider.Provider says what each method does.
type Flights interface {
	ID() string
	Flight(ctx context.Context, c provider.Caller, flight string) (*provider.Flight, error)
	File(ctx context.Context, c provider.Caller, flight string, r *provider.Request) (*provider.Flight, bool, error)
	Fence(ctx context.Context, id index.ID) error
	Proposer() *attempts.Proposer
	FreshBook(ctx context.Context) error
	Earlier(ctx context.Context) (*index.Verdict, error)
}

// Drones is what it needs to know of them. provider.Drones says what each method does.
type Drones interface {
	Latest(id index.ID) (provider.Position, bool)
	Route(e *index.Entry) (*client.Route, error)
	Now() int64
}

// Guide serves one node. It is safe for concurrent use.
type Guide struct {
	Flights Flights
	Drones  Drones
	Index   *index.Index
	// Terrain may be nil.
	Terrain *heights.Terrain
}

var (
	errNotCaught = fail.New(http.StatusConflict, "not_caught",
		"the drone is not known to be in the air in anything that flags it: report where it is, or change its plan as usual")
	errNoWayOut = fail.New(http.StatusConflict, "no_way_out",
		"no such way out is clear of other drones and flights, or the time to leave has run out; the old plan stands, so try again as the drone moves")
	errAeroplane = fail.New(http.StatusConflict, "no_way_out",
		"an aeroplane can neither hover nor come straight down; the old plan stands, so file its way out as a change of plan")
)

// Offer returns the way out that a flight with some flags has taken, or could take. It returns
// nil if its drone is not caught, if no way is clear, or if ctx ends first.
func (g *Guide) Offer(ctx context.Context, turn *admission.Ticket, e *index.Entry, flags []*index.Entry) *client.WayOut {
	if len(flags) == 0 || !e.State.Flying() || ctx.Err() != nil {
		return nil
	}
	if proposer := g.Flights.Proposer(); !proposer.HasPresent() { // Just after a stall, the way would be one that was clear when that began.
		turn.Rest()
		err := proposer.AwaitPresent(ctx)
		if turn.Continue(); err != nil {
			return nil
		}
	}
	ways, taken, err := g.ways(ctx, e, flags, client.ExitRequest{}, 1, turn)
	if err != nil {
		return nil
	}
	return ways[0].shown(taken)
}

// Take makes a flight's way out its plan, unless it is that already. token, if not "", must be the flight's.
func (g *Guide) Take(ctx context.Context, c provider.Caller, flight, token string, wish client.ExitRequest) (*provider.Flight, *client.WayOut, error) {
	if err := check(wish); err != nil {
		return nil, nil, err
	}
	if !wish.DryRun { // A late try would replace whatever plan came after it. One that states no basis waits, to see if its close is just behind.
		if err := g.Flights.Proposer().GuardRecord(ctx, 0, index.UndoesRefusal); err != nil {
			return nil, nil, fail.Explain(err)
		}
	}
	f, err := g.Flights.Flight(ctx, c, flight)
	if err == nil {
		err = g.Flights.FreshBook(ctx) // It has the route by which a repeat is known.
	}
	if err != nil {
		return nil, nil, err
	}
	if earlier, err := g.Flights.Earlier(ctx); err != nil {
		return nil, nil, err
	} else if earlier != nil && earlier.Outcome.OK() {
		return g.withWayTaken(f)
	}
	e := f.Entry
	if e.State.Closed() {
		return nil, nil, provider.VerdictError(&index.Verdict{Outcome: index.Gone, Entry: e, Reason: "the flight is " + e.State.String()})
	}
	if err := g.Flights.Proposer().AwaitPresent(ctx); err != nil { // Just after a stall, the way would depart when that began.
		return nil, nil, fail.Explain(err)
	}
	if err := admission.Of(ctx).Work(); err != nil {
		return nil, nil, fail.Explain(err)
	}
	ways, taken, err := g.ways(admission.Computing(ctx), e, f.Flags, wish, offered, admission.Of(ctx))
	named := index.ParseToken(cmp.Or(token, e.Token.String()))
	switch repeats := taken && named == e.Replaced; {
	case named != e.Token && !repeats:
		return nil, nil, fail.New(http.StatusPreconditionFailed, "wrong_token", "the token is not the present one: read it again")
	case err != nil && wish.DryRun:
		return nil, nil, err
	case wish.DryRun:
		return f, ways[0].shown(taken), nil
	case err != nil: // This answer files nothing, and must still keep earlier tries from landing after it.
		return nil, nil, cmp.Or(g.Flights.Fence(ctx, e.ID), err)
	case taken:
		return f, ways[0].shown(true), g.Flights.Fence(ctx, e.ID)
	}
	// A report that gives back may change the token at any moment, and must not stop an exit that named none.
	request := &provider.Request{Priority: e.Priority, IfMatch: cmp.Or(token, "*")}
	for _, w := range ways {
		request.OfferRoute(w.route(), w.plan)
	}
	if f, _, err = g.Flights.File(ctx, g.unbound(c, e), flight, request); err != nil {
		return nil, nil, err
	}
	return g.withWayTaken(f)
}

// unbound returns a caller whom none of its provider's limits bind. Whoever may end a flight may get it out,
// and gains little by that, since the Guide draws the plan.
func (g *Guide) unbound(c provider.Caller, flight *index.Entry) provider.Caller {
	c.MaxPriority, c.Limits, c.PadGroups = max(c.MaxPriority, flight.Priority), client.Limits{}, nil
	for _, pad := range g.Index.Pads() {
		c.PadGroups = append(c.PadGroups, pad.Group)
	}
	return c
}

func (g *Guide) withWayTaken(f *provider.Flight) (*provider.Flight, *client.WayOut, error) {
	route, err := g.Drones.Route(f.Entry)
	if err != nil {
		return nil, nil, fail.UnknownOutcome()
	}
	if w := wayOf(route); w != nil {
		return f, w.shown(true), nil
	}
	return f, nil, nil
}

func check(wish client.ExitRequest) error {
	outside := func(given *float64, least, most float64) bool {
		return given != nil && (*given < least || *given > most)
	}
	switch {
	case wish.Kind != "" && wish.Kind != client.WayExit && wish.Kind != client.WayLanding:
		return fail.Invalid("kind", "must be exit or landing")
	case outside(wish.SpeedMS, 1, 100):
		return fail.Invalid("speed_m_s", "must be between 1 and 100")
	case outside(wish.ClimbMS, 0.5, 30):
		return fail.Invalid("climb_m_s", "must be between 0.5 and 30")
	}
	return nil
}
