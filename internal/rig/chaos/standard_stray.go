package chaos

// This file has a USS declare its stray at a rival's node, with one try, whether or not its own provider is up.
// If the answer is 200, or names a hazard, then the stray's sky must be closed until the intent is deleted.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const strayLane = 34

var errStrayNotTaken = errors.New("the rival's node did not say that it held the stray's sky")

func (s *street) strayIntent(round int) obstacle {
	home, rival := uss{s.providers[round%len(s.providers)]}, s.providers[(round+1)%len(s.providers)]
	id, planned, barred := uuid.NewString(), s.away(strayLane, round), s.away(strayLane+2, round)
	body := func(state string, extents ...any) map[string]any {
		address := "https://" + home.ID + ".invalid"
		return map[string]any{"extents": extents, "state": state, "uss_base_url": address, "new_subscription": map[string]any{"uss_base_url": address}}
	}
	taken := false
	return obstacle{
		kind: "hazard", barred: barred,
		raise: func(ctx context.Context) error {
			if err := home.call(ctx, http.MethodPut, id, body("Activated", extentOf(planned)), nil); !answered(err) {
				return err
			}
			filed, err := home.get(ctx, id)
			if err != nil {
				return err
			}
			pause(ctx, 4*lookEvery) // Its provider may go down meanwhile.
			to := rival.Nodes[round%len(rival.Nodes)].URL + intentsPath + id + "/" + filed.OVN
			if taken = home.declaresAt(ctx, to, body("Nonconforming", extentOf(planned), extentOf(barred))); !taken {
				return errStrayNotTaken
			}
			return nil
		},
		lift: func(ctx context.Context) error {
			for { // The relayed write may land between the read and the deletion.
				left, err := home.get(ctx, id)
				switch {
				case err != nil:
					return err
				case left.Version == 0 && !taken: // Its hazard may still land.
					return errStrayNotTaken
				case left.Version == 0:
					return nil
				}
				if err := home.call(ctx, http.MethodDelete, id+"/"+left.OVN, nil, nil); !answered(err) {
					return err
				}
				pause(ctx, lookEvery)
			}
		},
	}
}

// declaresAt sends one off-nominal write, and reports whether the answer says that its volumes are held.
func (u uss) declaresAt(ctx context.Context, to string, body any) bool {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	node, err := url.Parse(to)
	if err != nil {
		return false
	}
	bearer, unsigned := u.signer.Mint("uss-"+u.ID, node.Hostname(), token.ConformanceMonitoring, time.Now().Add(token.MaxLife/2))
	text, _ := json.Marshal(body) // Its numbers are finite.
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, to, bytes.NewReader(text))
	if err != nil || unsigned != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct {
		Hazard string `json:"hazard_id"`
	}
	return json.NewDecoder(response.Body).Decode(&answer) == nil && (response.StatusCode == http.StatusOK || answer.Hazard != "")
}
