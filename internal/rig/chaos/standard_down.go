package chaos

// This file files a standard intent that starts Activated, and marks its manager Down.
// The intent must block as any other does, and its manager must get 412 until it is marked Normal.

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const groundedLane = 26

// mark sets a manager's availability, and reads it back, since a repeat is refused if an unanswered try took effect.
func (u uss) mark(ctx context.Context, manager, availability string) error {
	var shown struct {
		Version string
		Status  struct{ Availability string }
	}
	send := func(method string, body any) error {
		return u.callAs(ctx, "arbiter", token.Arbitration, client.Request{Method: method, Path: "/dss/v1/uss_availability/" + manager, Body: body}, &shown)
	}
	if err := send(http.MethodGet, nil); err != nil {
		return err
	}
	if err := send(http.MethodPut, map[string]string{"availability": availability, "old_version": shown.Version}); !answered(err) {
		return err
	}
	if err := send(http.MethodGet, nil); err != nil || shown.Status.Availability == availability {
		return err
	}
	return wrongAnswer{fmt.Errorf("%s was marked %s, and is shown as %s", manager, availability, shown.Status.Availability)}
}

// groundedIntent has a manager of its own in each round, so a round with no verdict leaves nothing in the next one's way.
func (s *street) groundedIntent(round int) obstacle {
	home, id, barred := uss{s.providers[round%len(s.providers)]}, uuid.NewString(), s.away(groundedLane, round)
	manager, address := "grounded-"+id, "https://"+home.ID+".invalid"
	send := func(ctx context.Context, method, path string, body, out any) error {
		return home.callAs(ctx, manager, token.StrategicCoordination, client.Request{Method: method, Path: intentsPath + path, Body: body}, out)
	}
	activated := map[string]any{
		"extents": []any{extentOf(barred)}, "state": "Activated", "uss_base_url": address, "new_subscription": map[string]any{"uss_base_url": address},
	}
	var filed struct {
		Reference struct{ OVN, State string } `json:"operational_intent_reference"`
	}
	refused := func(method string, body any) view {
		return view{"a 412 to its manager's " + method, func(ctx context.Context) (bool, error) {
			err := send(ctx, method, id+"/"+filed.Reference.OVN, body, nil)
			if client.StatusOf(err) == http.StatusPreconditionFailed {
				return true, nil
			}
			return false, err
		}}
	}
	return obstacle{
		kind: "intent", id: id, barred: barred,
		filings: []view{refused(http.MethodPut, activated), refused(http.MethodDelete, nil)},
		raise: func(ctx context.Context) error {
			if err := send(ctx, http.MethodPut, id, activated, nil); !answered(err) {
				return err
			}
			if err := send(ctx, http.MethodGet, id, nil, &filed); err != nil {
				return err
			}
			if filed.Reference.State != "Activated" {
				return wrongAnswer{fmt.Errorf("it started %s", filed.Reference.State)}
			}
			return home.mark(ctx, manager, "Down")
		},
		lift: func(ctx context.Context) error {
			if err := home.mark(ctx, manager, "Normal"); err != nil {
				return err
			}
			if err := send(ctx, http.MethodDelete, id+"/"+filed.Reference.OVN, nil, nil); !answered(err) {
				return err
			}
			left, err := home.get(ctx, id)
			if left.Version != 0 {
				return wrongAnswer{errors.New("its manager is Normal, and could not delete it")}
			}
			return err
		},
	}
}
