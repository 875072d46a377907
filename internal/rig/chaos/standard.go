package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const intentsPath = "/dss/v1/operational_intent_references/"

// reference is an operational intent, as the ASTM F3548 API shows it.
type reference struct {
	ID      string `json:"id"`
	OVN     string `json:"ovn"`
	Version int    `json:"version"`
}

// uss calls one provider's nodes through the standard's API, and repeats a call until it has a verdict.
type uss struct{ *provider }

// call is about intents, as the provider's usual manager.
func (u uss) call(ctx context.Context, method, path string, body, out any) error {
	return u.callAs(ctx, "uss-"+u.ID, token.StrategicCoordination, client.Request{Method: method, Path: intentsPath + path, Body: body}, out)
}

func (u uss) callAs(ctx context.Context, subject, scope string, request client.Request, out any) error {
	node, err := url.Parse(u.Nodes[0].URL)
	if err != nil {
		return err
	}
	bearer, err := u.signer.Mint(subject, node.Hostname(), scope, time.Now().Add(token.MaxLife/2))
	if err != nil {
		return err
	}
	return u.unrecorded.WithToken(bearer).Do(ctx, request, out)
}

func (u uss) put(ctx context.Context, path string, v client.Volume, key ...string) error {
	return u.call(ctx, http.MethodPut, path, map[string]any{
		"extents": []any{extentOf(v)}, "key": key, "state": "Accepted", "uss_base_url": "https://" + u.ID + ".invalid",
	}, nil)
}

// get returns the zero reference if there is none.
func (u uss) get(ctx context.Context, id string) (reference, error) {
	var answer struct {
		Reference reference `json:"operational_intent_reference"`
	}
	err := u.call(ctx, http.MethodGet, id, nil, &answer)
	if client.StatusOf(err) == http.StatusNotFound {
		err = nil
	}
	return answer.Reference, err
}

func extentOf(v client.Volume) json.RawMessage {
	var vertices []map[string]float64
	for _, at := range v.Polygon {
		vertices = append(vertices, map[string]float64{"lng": at[0], "lat": at[1]})
	}
	outline, _ := json.Marshal(vertices) // They are finite.
	return fmt.Appendf(nil, `{"volume":{"outline_polygon":{"vertices":%s},
		"altitude_lower":{"reference":"W84","units":"M","value":%g},"altitude_upper":{"reference":"W84","units":"M","value":%g}},
		"time_start":{"format":"RFC3339","value":%q},"time_end":{"format":"RFC3339","value":%q}}`,
		outline, v.FloorM, v.CeilingM, v.Start.UTC().Format(time.RFC3339), v.End.UTC().Format(time.RFC3339))
}

// intent is an obstacle that is filed elsewhere, moved into place and deleted through the standard's API.
func (s *street) intent(round int) obstacle {
	home, rival := uss{s.providers[round%len(s.providers)]}, uss{s.providers[(round+1)%len(s.providers)]}
	id, barred := uuid.NewString(), s.away(4, 2*round)
	var latest reference
	// settle learns what a write did. A repeat is refused if an unanswered try took effect.
	settle := func(ctx context.Context, written error, version int) (err error) {
		if !answered(written) {
			return written
		}
		if latest, err = home.get(ctx, id); err == nil && latest.Version != version {
			return wrongAnswer{fmt.Errorf("a write with error status %d left version %d in place of %d", client.StatusOf(written), latest.Version, version)}
		}
		return err
	}
	return obstacle{
		kind: "intent", id: id, barred: barred,
		raise: func(ctx context.Context) error {
			if err := settle(ctx, home.put(ctx, id, s.away(6, 2*round)), 1); err != nil {
				return err
			}
			return settle(ctx, home.put(ctx, id+"/"+latest.OVN, barred), 2)
		},
		lift: func(ctx context.Context) error {
			return settle(ctx, home.call(ctx, http.MethodDelete, id+"/"+latest.OVN, nil, nil), 0)
		},
		reads: []view{{"a standard read", func(ctx context.Context) (bool, error) {
			found, err := rival.get(ctx, id)
			return found.Version != 0 && (found.Version == latest.Version || latest.Version == 0), err
		}}, {"a standard query", func(ctx context.Context) (bool, error) {
			var answer struct {
				Found []reference `json:"operational_intent_references"`
			}
			err := rival.call(ctx, http.MethodPost, "query", map[string]any{"area_of_interest": extentOf(barred)}, &answer)
			return slices.ContainsFunc(answer.Found, func(r reference) bool { return r.ID == id }), err
		}}},
		filings: []view{{"a standard filing with its OVN", func(ctx context.Context) (bool, error) {
			err := rival.put(ctx, uuid.NewString(), barred, latest.OVN)
			if client.StatusOf(err) == http.StatusConflict {
				return true, nil
			}
			return false, err
		}}},
	}
}
