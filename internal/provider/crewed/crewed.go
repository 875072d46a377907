// Package crewed takes the tracks of crewed aircraft, and closes the sky just ahead of each.
//
// A receiver hears each aircraft about once a second, and every node of the pool applies every write. So an
// aircraft gets an envelope with room to spare (envelope.go), and a track is written only once the sky that it
// needs has left that. The index publishes the envelope as a restriction, and sees to its quota and its lapse.
//
// The envelope is the only record: it starts a fixed time before the track that made it, which orders
// tracks that race. So a Feed keeps nothing, and any node may take any track.
package crewed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	second = int64(1e6)
	// staleAfter is the age past which a track says too little of where its aircraft is.
	staleAfter = 15 * second
	// leastGap is how much newer a track must be to replace an envelope. With the quota, that bounds a feed's writes.
	leastGap = second / 2
	// writesAtOnce is the most that one request has in the log.
	writesAtOnce = 128
	reason       = "A crewed aircraft is here, or will be within a minute."
)

// Pool is how a Feed writes in its provider's name. provider.Writer says what each method does.
type Pool interface {
	Decide(ctx context.Context, class replica.Class, rare int64, build func(uint64, *index.Verdict) (index.Command, error),
		again func(*index.Verdict) bool) (*index.Verdict, error)
	PrivateID(operator, name string) index.ID
}

// Feed takes tracks at one node. It is safe for concurrent use.
type Feed struct {
	pool     Pool
	fresh    func(context.Context) error
	proposer *attempts.Proposer
}

// New returns a provider's feed.
func New(p *provider.Provider) *Feed { return &Feed{provider.WriterOf(p), p.Fresh, p.Proposer()} }

// Track is where an aircraft was, and how it moved.
type Track struct {
	// ID is its feed's name for the aircraft.
	ID string
	provider.Position
	ClimbMS, VerticalAccuracyM float64
}

// Result is what became of a track. Outcome is one of the client's constants, and Err is set if that is TrackFailed.
type Result struct {
	Outcome  string
	Envelope index.ID
	Err      error
}

// Take answers each of some tracks, in order. Its own error means that nothing was written.
func (f *Feed) Take(ctx context.Context, c provider.Caller, tracks []Track) ([]Result, error) {
	if !c.Crewed && !c.Provider {
		return nil, fail.Forbidden("only a credential with the right crewed may feed in tracks")
	}
	if err := f.fresh(ctx); err != nil {
		return nil, err
	}
	if err := f.proposer.AwaitPresent(ctx); err != nil { // Just after a stall, a true track would seem to be dated ahead.
		return nil, fail.Explain(err)
	}
	results, left := make([]Result, len(tracks)), []int(nil)
	for i, t := range tracks {
		admission.Of(ctx).Yield()
		id := f.pool.PrivateID("@crewed "+c.Operator, t.ID) // No operator has this name, and so no flight this id.
		var commit *index.Commit
		if commit, results[i] = f.judge(id, t); commit != nil {
			left = append(left, i)
		}
	}
	// Low aircraft are those that meet drones, so they come first to the quota.
	slices.SortStableFunc(left, func(a, b int) int { return cmp.Compare(tracks[a].AltitudeM, tracks[b].AltitudeM) })
	admission.Of(ctx).StepAside()
	// A late or repeated track is told by its own time. So the writes are the node's own, and share no name or turn with the request.
	deadline, _ := ctx.Deadline()
	writing, cancel := context.WithDeadline(attempts.AsDuty(context.Background()), deadline)
	defer cancel()
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	for _, i := range left {
		writes.Go(func() error { //nolint:contextcheck // See above.
			results[i] = f.publish(writing, results[i].Envelope, tracks[i])
			return nil
		})
	}
	return results, writes.Wait()
}

// judge returns a track's result by the local index, and the commit that must be granted first, if there is one.
func (f *Feed) judge(id index.ID, t Track) (*index.Commit, Result) {
	now, sky := f.proposer.Time(), f.proposer.Index
	if err := t.check(now); err != nil {
		return nil, failed(err)
	} else if t.OnGround || t.Time < now-staleAfter {
		return nil, Result{Outcome: client.TrackIgnored}
	}
	commit := &index.Commit{ID: id, Kind: index.Restriction, Source: index.FromRaw, Authority: index.Crewed, Notice: &index.Notice{Reason: reason}}
	old := sky.Get(id)
	switch {
	case old == nil:
	case t.isIn(old.Plan):
		return nil, Result{Outcome: client.TrackCovered, Envelope: id}
	case t.Time-lead < old.Plan.Extent(0).Start+leastGap:
		return nil, Result{Outcome: client.TrackIgnored, Envelope: id}
	default:
		commit.IfMatch = old.Token
	}
	var err error
	if commit.Plan, err = geo.NewPlan([]geo.Volume{t.ahead(given)}); err != nil {
		return nil, failed(fail.Invalid("point", "is too near a pole"))
	}
	if err := provider.VerdictError(sky.AffordEnvelope(f.proposer.Provider, old, commit.Plan)); err != nil {
		return nil, failed(err)
	}
	return commit, Result{Outcome: client.TrackPublished, Envelope: id}
}

var errNeedless = errors.New("the track no longer needs a write")

// publish judges the track again for each attempt, since another track of its aircraft may have landed meanwhile.
func (f *Feed) publish(ctx context.Context, id index.ID, t Track) (result Result) {
	var commit *index.Commit
	v, err := f.pool.Decide(ctx, replica.Urgent, 0, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		if commit, result = f.judge(id, t); commit == nil {
			return nil, errNeedless
		}
		commit.Basis = basis
		return commit, nil
	}, func(v *index.Verdict) bool {
		return provider.IsTemporary(v) || slices.Contains([]index.Outcome{index.WrongToken, index.NeedsToken, index.NotFound}, v.Outcome)
	})
	if commit == nil && result.Outcome != "" {
		return result
	} else if err == nil {
		err = provider.VerdictError(v)
	}
	if err != nil {
		return failed(err)
	}
	return result
}

func failed(err error) Result { return Result{Outcome: client.TrackFailed, Err: err} }

func (t Track) check(now int64) error {
	switch {
	case t.Point == geo.LngLat{}:
		return fail.Invalid("point", "0, 0 means that there is no fix")
	case t.AltitudeM <= provider.NoHeightM || t.AltitudeM >= geo.MaxAltitudeM:
		return fail.Invalid("altitude_m", "must be above %d and below %d metres", provider.NoHeightM, geo.MaxAltitudeM)
	case t.Time > now+lead:
		return fail.Invalid("time", "is over %d seconds ahead; check the clock that dated the track", lead/second)
	}
	return access.CheckName("id", t.ID)
}
