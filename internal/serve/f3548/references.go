package f3548

// This file serves operational intents and constraints, which the standard calls references.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// suffixAge is how far from now the time in a requested OVN suffix may be.
const suffixAge = 5 * time.Minute

// kind is what differs between operational intents and constraints.
type kind struct {
	// name is the stem of its members' and paths' names.
	name       string
	constraint bool
	maxAreaKm2 float64
	// scope is that of its notifications.
	scope string
}

var (
	intent     = kind{"operational_intent", false, maxAreaKm2, token.StrategicCoordination}
	constraint = kind{"constraint", true, maxConstraintKm2, token.ConstraintManagement}
)

func kindOf(r *registry.Reference) kind {
	if r.IsConstraint() {
		return constraint
	}
	return intent
}

type handler = func(context.Context, *call) error

// find returns the reference that the path names, freshly.
func (s *Server) find(ctx context.Context, c *call, k kind) (*registry.Reference, error) {
	id, _ := index.ParseID(c.Request.PathValue("id")) // A native entry's may be of any version.
	if err := s.fresh(ctx); err != nil {
		return nil, err
	}
	if r := s.Registry.Reference(id); r != nil && r.IsConstraint() == k.constraint {
		return r, nil
	} else if _, err := c.id(); err != nil {
		return nil, err
	}
	return nil, refuse(http.StatusNotFound, "there is no %s with this id", k.name)
}

func (s *Server) get(k kind) handler {
	return func(ctx context.Context, c *call) error {
		undos := s.Undos()
		r, err := s.find(ctx, c, k)
		if err != nil {
			return err
		}
		if c.caller.Provider == s.Provider && r.Owner == s.Provider && r.Manager == c.caller.Subject {
			s.notebook.noteRead(ctx, undos, r, nil)
		}
		c.Append(http.StatusOK, func(dst []byte) []byte {
			return append(s.view(c.caller).appendReference(append(dst, `{"`+k.name+`_reference":`...), r), '}')
		})
		return nil
	}
}

func (s *Server) search(ctx context.Context, area *geo.Plan, k kind) ([]*registry.Reference, error) {
	found, err := s.Registry.Search(ctx, area, k.constraint)
	if err != nil && ctx.Err() != nil {
		return nil, fail.ErrTooLong
	} else if len(found) > registry.MaxResults {
		return nil, errTooMany
	}
	return found, err
}

var errTooMany = refuse(http.StatusRequestEntityTooLarge, "there are over %d results: ask for less area or time", registry.MaxResults)

func (s *Server) query(k kind) handler {
	return func(ctx context.Context, c *call) error {
		area, err := s.readQuery(ctx, c)
		if err != nil {
			return err
		}
		if !k.constraint && s.turns.AwaitView(ctx, c.caller.Provider, c.caller.Subject, area) {
			admission.Of(ctx).Continue()
		}
		found, err := s.search(ctx, area, k)
		if err == nil {
			c.Append(http.StatusOK, func(dst []byte) []byte {
				return append(appendList(append(dst, `{"`+k.name+`_references":`...), found, s.view(c.caller).appendReference), '}')
			})
		}
		return err
	}
}

type referenceInput struct {
	Extents         []volume4D `json:"extents"`
	URL             string     `json:"uss_base_url"`
	State           string     `json:"state"`
	Key             []string   `json:"key"`
	Subscription    string     `json:"subscription_id"`
	NewSubscription *struct {
		URL         string `json:"uss_base_url"`
		Constraints bool   `json:"notify_for_constraints"`
	} `json:"new_subscription"`
	// Suffix is an extension of InterUSS's, and Priority one of Airpact's.
	Suffix   *string `json:"requested_ovn_suffix"`
	Priority *uint32 `json:"priority"`
}

func (s *Server) put(k kind) handler {
	return func(ctx context.Context, c *call) error {
		var in referenceInput
		id, err := c.id()
		if err != nil {
			return err
		} else if err := c.decode(&in); err != nil {
			return err
		}
		put, plan, err := s.readPut(c, k, &in)
		if err != nil {
			return err
		}
		return s.inTurn(ctx, id, s.file(ctx, c, k, id, put, plan))
	}
}

// readPut checks a write of a reference, and sets the call's rare work.
func (s *Server) readPut(c *call, k kind, in *referenceInput) (*wire.PutReference, *geo.Plan, error) {
	plan, err := readExtents(in.Extents, k, s.earliest())
	if err != nil {
		return nil, nil, err
	}
	if slices.Index(stateNames, in.State) >= int(index.Nonconforming) && !k.constraint {
		plan = withoutEnded(plan, s.Registry.Index().Now())
	}
	c.rare = plan.RareWork() + int64(index.TokenWork*len(in.Key))
	put, err := in.read(k, plan, c.caller, s.now())
	return put, plan, err
}

// file sees a valid write of a reference through the log.
func (s *Server) file(ctx context.Context, c *call, k kind, id index.ID, put *wire.PutReference, plan *geo.Plan) error {
	class := replica.Ordinary
	if k.constraint || put.GetPriority() > 0 || index.State(put.State) >= index.Nonconforming {
		class = replica.Urgent
	} else {
		s.turns.GiveWay(ctx, id, plan)
	}
	if err := s.usses.checkHost(ctx, func() bool { return s.usses.isDeaf(id, put) }); err != nil {
		return s.settleRefusal(ctx, c, id, err)
	}
	vetted := s.Registry.Index().Enacted(s.Provider)
	release, err := s.admit(ctx, c, id, put, plan)
	if err != nil {
		return s.settleRefusal(ctx, c, id, err)
	}
	defer func() { release() }()
	var barred error
	c.vet = func(ctx context.Context) error {
		enacted := s.Registry.Index().Enacted(s.Provider)
		if enacted == vetted || index.State(put.State) >= index.Nonconforming {
			return nil
		}
		release()
		if release, barred = s.admit(ctx, c, id, put, plan); barred != nil {
			release = func() {}
		}
		vetted = enacted
		return barred
	}
	if k.constraint {
		put.ConstraintsMib = uint32(s.settingsOf(c.caller).Limits.StoredMiB)
	}
	err = s.change(ctx, c, k, id, &wire.Command{Action: &wire.Command_PutReference{PutReference: put}}, class)
	if c.vet = nil; barred != nil && api.Problem(barred).Status == http.StatusForbidden {
		return s.settleRefusal(ctx, c, id, barred)
	}
	return err
}

// admit holds a write to its subject's limits and suspension, and counts it until release is called.
func (s *Server) admit(ctx context.Context, c *call, id index.ID, put *wire.PutReference, plan *geo.Plan) (release func(), err error) {
	switch subject, state := c.caller.Subject, index.State(put.State); {
	case s.Subjects == nil:
		return func() {}, nil
	case put.Constraint:
		return func() {}, s.Subjects.AdmitConstraint(ctx, subject)
	case state >= index.Nonconforming:
		if c.version() == "" {
			if err := s.Subjects.AdmitFound(ctx, subject); err != nil {
				return nil, err
			}
		}
		return s.Subjects.CountOffNominal(ctx, subject, id, plan)
	default:
		return s.Subjects.CountIntent(ctx, subject, id, state, int(put.GetPriority()), plan)
	}
}

// settleRefusal makes a refusal for a subject's limits, its suspension or its host as final as a verdict of the registry.
// An earlier try of the write could otherwise land once the limit allows.
func (s *Server) settleRefusal(ctx context.Context, c *call, id index.ID, refused error) error {
	if api.Problem(refused).Status != http.StatusForbidden {
		return refused
	}
	_, err := s.decide(ctx, c, id, registry.FenceOf(&wire.Command{Version: c.version()}), replica.Ordinary)
	if r, judged := errors.AsType[refusal](err); judged && r.Passed != 0 {
		return refused
	}
	return err
}

// withoutEnded leaves out the volumes that are over, unless all are. An off-nominal intent repeats
// those that it planned, and any that were cut off as past would be taken for new ones, far from its drone.
func withoutEnded(plan *geo.Plan, now int64) *geo.Plan {
	rest, _ := geo.NewPlan(slices.DeleteFunc(plan.Volumes(), func(v geo.Volume) bool { return v.End <= now }))
	return cmp.Or(rest, plan)
}

func (in *referenceInput) read(k kind, plan *geo.Plan, caller *token.Caller, now time.Time) (*wire.PutReference, error) {
	if err := checkURL("uss_base_url", in.URL); err != nil {
		return nil, err
	}
	put := &wire.PutReference{Constraint: k.constraint, Plan: plan.AppendBinary(nil), Url: in.URL}
	if k.constraint {
		return put, nil
	}
	switch state := slices.Index(stateNames, in.State); {
	case state < 0:
		return nil, invalid("state", fmt.Sprintf("must be one of %v", stateNames))
	case index.State(state) >= index.Nonconforming && !caller.May(token.ConformanceMonitoring):
		return nil, refuse(http.StatusForbidden, "state: this one needs the scope %s", token.ConformanceMonitoring)
	case in.Priority != nil && *in.Priority > charter.MaxPriority:
		return nil, invalid("priority", fmt.Sprintf("must be 0 to %d", charter.MaxPriority))
	case len(in.Key) > index.MaxKey:
		return nil, invalid("key", fmt.Sprintf("may have %d OVNs", index.MaxKey))
	case in.Suffix != nil && !isRecentUUID(*in.Suffix, now):
		return nil, invalid("requested_ovn_suffix", "must be a version 7 UUID made within the last five minutes")
	default:
		put.State, put.Priority = uint32(state), cmp.Or(in.Priority, caller.Priority)
	}
	if in.Suffix != nil {
		put.OvnSuffix = *in.Suffix
	}
	for _, ovn := range in.Key {
		t := registry.TokenOf(ovn)
		put.Key = append(put.Key, t[:]...)
	}
	return put, in.readSubscription(put)
}

func isRecentUUID(text string, now time.Time) bool {
	id, err := index.ParseID(text)
	return err == nil && uuid.UUID(id).Version() == 7 && now.Sub(time.Unix(uuid.UUID(id).Time().UnixTime())).Abs() <= suffixAge
}

func (in *referenceInput) readSubscription(put *wire.PutReference) error {
	if in.Subscription != "" && in.Subscription != noSubscription {
		id, err := parseID("subscription_id", in.Subscription)
		if err != nil {
			return err
		}
		put.Subscription = id[:]
	}
	if implicit := in.NewSubscription; implicit != nil {
		put.NewSubscription = &wire.ImplicitSubscription{Url: implicit.URL, Constraints: implicit.Constraints}
		return checkURL("new_subscription.uss_base_url", implicit.URL)
	}
	return nil
}

func (s *Server) remove(k kind) handler {
	return func(ctx context.Context, c *call) error {
		id, err := c.id()
		if err != nil {
			return err
		}
		action := &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{Constraint: k.constraint}}
		return s.change(ctx, c, k, id, &wire.Command{Action: action}, replica.Urgent)
	}
}

// change proposes a command on a reference, and answers with it and those to notify.
func (s *Server) change(ctx context.Context, c *call, k kind, id index.ID, command *wire.Command, class replica.Class) error {
	command.Version = c.version()
	result, err := s.decideNoted(ctx, c, id, command, class)
	if err != nil {
		return err
	}
	if r := result.Reference; command.GetPutReference() != nil && r.AwaitsPriority() {
		s.learner.learn(r)
	}
	status := http.StatusOK
	if command.Version == "" {
		status = http.StatusCreated
	}
	c.Append(status, func(dst []byte) []byte {
		dst = s.view(c.caller).appendReference(append(dst, `{"`+k.name+`_reference":`...), result.Reference)
		return append(appendList(append(dst, `,"subscribers":`...), byURL(result.Audience.Notices()), appendSubscriber), '}')
	})
	return nil
}

// findNative is find for the calls in which this node stands in for the USS of a native entry, or for its guest.
func (s *Server) findNative(ctx context.Context, c *call, k kind) (*registry.Reference, error) {
	r, err := s.find(ctx, c, k)
	if err != nil || r.IsNative() {
		return r, err
	} else if s.guest != nil && s.guest.Manages(r) {
		return r, nil
	}
	return nil, refuse(http.StatusNotFound, "its details are at the uss_base_url of its reference")
}

func (s *Server) details(k kind) handler {
	return func(ctx context.Context, c *call) error {
		r, err := s.findNative(ctx, c, k)
		if err == nil {
			c.Append(http.StatusOK, func(dst []byte) []byte {
				return append(s.view(c.caller).appendDetails(append(dst, `{"`+k.name+`":`...), r), '}')
			})
		}
		return err
	}
}

// telemetry gives none: a stray flight's hazard is all that rivals learn of its position.
func (s *Server) telemetry(ctx context.Context, c *call) error {
	r, err := s.findNative(ctx, c, intent)
	if err != nil {
		return err
	} else if r.State < index.Nonconforming {
		return refuse(http.StatusConflict, "the operational intent is not off nominal")
	}
	return refuse(http.StatusPreconditionFailed, "no telemetry is shared: see the off-nominal volumes")
}
