package planning

// This file turns the user's requests into writes of intents.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548"
)

const (
	intentsPath = "/dss/v1/operational_intent_references/"
	// keyTries bounds the writes of one request. The first has no key, and learns who the neighbours are.
	keyTries = 6
	// horizon is how far ahead the standard lets a flight start. A DSS leaves that limit to the USS.
	horizon = 30 * 24 * time.Hour

	completed, rejected, failed, notSupported = "Completed", "Rejected", "Failed", "NotSupported"
)

type flightPlan struct {
	Basic struct {
		Usage string           `json:"usage_state"`
		UAS   string           `json:"uas_state"`
		Area  []jsontext.Value `json:"area"`
	} `json:"basic_information"`
	Standard struct {
		Priority int64 `json:"priority"`
	} `json:"astm_f3548_21"`
}

// isTooFarAhead leaves times that it cannot read for the DSS to refuse.
func (f *flightPlan) isTooFarAhead(now time.Time) bool {
	for _, volume := range f.Basic.Area {
		start, end := gjson.GetBytes(volume, "time_start.value").Time(), gjson.GetBytes(volume, "time_end.value").Time()
		if start.Sub(now) > horizon || end.Sub(now).Microseconds() > index.MaxEndAhead {
			return true
		}
	}
	return false
}

// request names one request of the user's, which may arrive twice.
type request struct {
	flight index.ID
	id     [sha256.Size]byte
}

// outcome is what became of a request.
type outcome struct {
	Result string `json:"planning_result"`
	Status string `json:"flight_plan_status"`
	Notes  string `json:"notes,omitempty"`
	// ovn is that of the intent that the request left, or "" if it left none.
	ovn string
}

// leaving returns the outcome of a request after which an intent stands, or none if that is nil.
func leaving(r *registry.Reference, result, notes string) outcome {
	switch {
	case r == nil:
		return outcome{result, "NotPlanned", notes, ""}
	case r.State == index.Accepted:
		return outcome{result, "Planned", notes, r.OVN()}
	case r.State == index.Activated:
		return outcome{result, "OkToFly", notes, r.OVN()}
	}
	return outcome{result, "OffNominal", notes, r.OVN()}
}

// intentOf gives a flight the same intent at each of the provider's nodes, and after a restart.
func (p *planner) intentOf(flight string) index.ID {
	return index.ID(uuid.NewHash(sha256.New(), uuid.Nil, []byte(p.subject+"/"+flight), 4))
}

// standing returns the planner's intent with this id, freshly, or nil.
func (p *planner) standing(ctx context.Context, id index.ID) (*registry.Reference, error) {
	if err := p.dss.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if r := p.dss.Registry.Reference(id); r != nil && p.Manages(r) {
		return r, nil
	}
	return nil, nil
}

// inTurn calls act with a flight's present intent, while no other request at this node changes it.
func (p *planner) inTurn(ctx context.Context, id index.ID, act func(old *registry.Reference) (outcome, error)) (outcome, error) {
	p.turns[id[0]].Lock()
	defer p.turns[id[0]].Unlock()
	old, err := p.standing(ctx, id)
	if err != nil {
		return outcome{}, err
	}
	return act(old)
}

func (p *planner) putFlight(ctx context.Context, c *api.Call) error {
	var in struct {
		Plan    flightPlan `json:"flight_plan"`
		Style   string     `json:"execution_style"`
		Request string     `json:"request_id"`
	}
	if err := f3548.Decode(c, &in); err != nil {
		return err
	} else if in.Request == "" {
		return invalid("request_id: is missing")
	}
	ctx, stop := outside(ctx)
	defer stop()
	id := p.intentOf(c.Request.PathValue("id"))
	name := request{id, sha256.Sum256([]byte(in.Request))}
	answer, err := p.inTurn(ctx, id, func(old *registry.Reference) (outcome, error) {
		if first, repeated := p.answered.Get(name); repeated {
			if since := leaving(old, failed, "this request has been answered, and the flight has changed since"); since.ovn != first.ovn {
				return since, nil
			}
			return first, nil
		}
		answer, err := p.plan(ctx, id, old, &in.Plan, in.Style)
		if err == nil {
			p.answered.Add(name, answer)
		}
		return answer, err
	})
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, answer)
}

func (p *planner) plan(ctx context.Context, id index.ID, old *registry.Reference, plan *flightPlan, style string) (outcome, error) {
	state := map[string]string{"Planned": "Accepted", "InUse": "Activated"}[plan.Basic.Usage]
	switch uas := plan.Basic.UAS; {
	case style == "Hypothetical":
		return leaving(old, notSupported, "this interface makes no dry run"), nil
	case style != "IfAllowed" && style != "InReality":
		return outcome{}, invalid("execution_style: must be Hypothetical, IfAllowed or InReality")
	case plan.Basic.Usage == "Closed":
		return p.withdraw(ctx, id, old)
	case state == "":
		return outcome{}, invalid("usage_state: must be Planned, InUse or Closed")
	case uas != "" && uas != "Nominal" && uas != "NotSpecified":
		return leaving(old, notSupported, "this interface takes no off-nominal state"), nil
	case plan.isTooFarAhead(time.UnixMicro(p.dss.Proposer.Time())):
		return leaving(old, rejected, "each volume must start within 30 days, and end as soon as a native flight must"), nil
	}
	return p.file(ctx, id, old, object{
		"extents": plan.Basic.Area, "state": state, "priority": plan.Standard.Priority,
		"uss_base_url": p.baseURL(), "new_subscription": object{"uss_base_url": p.baseURL()},
	})
}

// file writes an intent, and gathers the OVNs that the DSS says its key lacks.
func (p *planner) file(ctx context.Context, id index.ID, old *registry.Reference, intent object) (outcome, error) {
	var key []string
	for range keyTries {
		intent["key"] = key
		written, err := p.call(ctx, http.MethodPut, p.pathOf(id, old), intent)
		if err != nil {
			return outcome{}, err
		} else if written.isDone() {
			return p.announce(ctx, id, written)
		}
		missing := written.Get("missing_operational_intents").Array()
		if len(missing) == 0 {
			return p.refused(ctx, id, written)
		}
		for _, neighbour := range missing {
			ovn, err := p.ovnOf(ctx, neighbour)
			if err != nil {
				return p.after(ctx, id, rejected, fmt.Sprintf("the details of the neighbour %s are no good: %v", neighbour.Get("id"), err))
			}
			key = append(key, ovn)
		}
	}
	return p.after(ctx, id, failed, "its neighbours kept changing")
}

func (p *planner) pathOf(id index.ID, old *registry.Reference) string {
	if old == nil {
		return p.baseURL() + intentsPath + id.String()
	}
	return p.baseURL() + intentsPath + id.String() + "/" + old.OVN()
}

// after words a request that has changed nothing.
func (p *planner) after(ctx context.Context, id index.ID, result, notes string) (outcome, error) {
	r, err := p.standing(ctx, id)
	return leaving(r, result, notes), err
}

// refused words a write that the DSS has not granted. Only a verdict is an outcome: after a 504, the write may yet stand.
func (p *planner) refused(ctx context.Context, id index.ID, written answer) (outcome, error) {
	message := written.Get("message").Str
	switch written.status {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusPreconditionFailed, http.StatusRequestEntityTooLarge:
		return p.after(ctx, id, rejected, message)
	}
	return outcome{}, api.Fail(written.status, "", "%s", message)
}

// announce tells the subscribers and the user of an intent that has been granted.
func (p *planner) announce(ctx context.Context, id index.ID, written answer) (outcome, error) {
	p.watch.add(id)
	r := p.dss.Registry.Reference(id) // This node has applied the write.
	if r == nil || r.OVN() != written.Get("operational_intent_reference.ovn").Str {
		return p.after(ctx, id, failed, "the flight was cleared, and has changed since")
	}
	p.notify(ctx, id, jsontext.Value(p.dss.AppendDetails(nil, r)), written.Get("subscribers"))
	p.review(ctx)
	return leaving(r, completed, ""), nil
}

func (p *planner) withdraw(ctx context.Context, id index.ID, old *registry.Reference) (outcome, error) {
	if old == nil {
		return outcome{}, api.Fail(http.StatusNotFound, "", "no flight plan with this id holds any sky")
	}
	p.watch.remove(id)
	written, err := p.call(ctx, http.MethodDelete, p.pathOf(id, old), nil)
	if err == nil && written.isDone() {
		p.notify(ctx, id, nil, written.Get("subscribers"))
		return outcome{Result: completed, Status: "Closed"}, nil
	}
	if p.watch.add(id); err != nil {
		return outcome{}, err
	}
	return p.refused(ctx, id, written)
}

func (p *planner) close(ctx context.Context, id index.ID) (outcome, error) {
	return p.inTurn(ctx, id, func(old *registry.Reference) (outcome, error) { return p.withdraw(ctx, id, old) })
}

func (p *planner) deleteFlight(ctx context.Context, c *api.Call) error {
	ctx, stop := outside(ctx)
	defer stop()
	answer, err := p.close(ctx, p.intentOf(c.Request.PathValue("id")))
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, answer)
}

// clearArea closes the planner's flights that the DSS lists for an area, and no others.
func (p *planner) clearArea(ctx context.Context, c *api.Call) error {
	var in struct {
		Extent jsontext.Value `json:"extent"`
	}
	if err := f3548.Decode(c, &in); err != nil {
		return err
	}
	ctx, stop := outside(ctx)
	defer stop()
	found, err := p.call(ctx, http.MethodPost, p.baseURL()+intentsPath+"query", object{"area_of_interest": in.Extent})
	if err != nil {
		return err
	} else if !found.isDone() {
		return api.Fail(found.status, "", "%s", found.Get("message").Str)
	}
	result := object{"success": true}
	for _, listed := range found.Get("operational_intent_references").Array() {
		if err := p.clear(ctx, listed); err != nil {
			result = object{"success": false, "message": err.Error()}
		}
	}
	return c.JSON(http.StatusOK, object{"outcome": result})
}

func (p *planner) clear(ctx context.Context, listed gjson.Result) error {
	if listed.Get("manager").Str != p.subject {
		return nil
	}
	id, _ := index.ParseID(listed.Get("id").Str) // This node wrote it.
	closed, err := p.close(ctx, id)
	switch {
	case err == nil && closed.Result != completed:
		return fmt.Errorf("%s stays: %s", id, closed.Notes)
	case err != nil && api.Problem(err).Status != http.StatusNotFound:
		return fmt.Errorf("%s may stay: %w", id, err)
	}
	return nil
}
