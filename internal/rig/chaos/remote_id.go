package chaos

// This file follows a Remote ID service area through its life, under a rival's subscription. The owner uses
// version 22a and the rival version 19. Each round has a place of its own, so every answer is known.
//
// A node that may have undone entries makes every notification index skip a number. That needs no liar: a snapshot
// that replaces an uncertified tail is enough. So a second subscription, where nothing is written, counts the skips.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const (
	areas22a        = "/rid/v2/dss/identification_service_areas/"
	areas19         = "/v1/dss/identification_service_areas"
	subscriptions19 = "/v1/dss/subscriptions/"
)

type remoteRecord struct {
	ID      string `json:"id"`
	Version string `json:"version"`
	Index   int    `json:"notification_index"`
}

type remoteNotice struct {
	ID    string `json:"subscription_id"`
	Index int    `json:"notification_index"`
}

// remoteAnswer has the members of any of Remote ID's answers.
type remoteAnswer struct {
	Area         remoteRecord   `json:"service_area"`
	Areas        []remoteRecord `json:"service_areas"`
	Subscription remoteRecord   `json:"subscription"`
	Subscribers  []struct {
		Subscriptions []remoteNotice `json:"subscriptions"`
	} `json:"subscribers"`
}

// soleNotice returns the zero notice unless there is exactly one.
func (a remoteAnswer) soleNotice() remoteNotice {
	if len(a.Subscribers) != 1 || len(a.Subscribers[0].Subscriptions) != 1 {
		return remoteNotice{}
	}
	return a.Subscribers[0].Subscriptions[0]
}

// remoteRound stops at its first wrong answer, and at its first call that gets no verdict.
type remoteRound struct {
	judged  int
	wrong   error
	stopped bool
}

func (r *remoteRound) demand(right bool, format string, args ...any) {
	if r.stopped {
		return
	}
	r.judged++
	if !right {
		r.wrong, r.stopped = fmt.Errorf(format, args...), true
	}
}

// call takes a 404 or a 409 for an empty answer, since a repeat is refused if an unanswered try took effect.
func (r *remoteRound) call(ctx context.Context, u uss, method, path string, body any) (answer remoteAnswer) {
	if r.stopped {
		return answer
	}
	err := u.callAs(ctx, "rid-"+u.ID, token.RemoteService+" "+token.RemoteDisplay19, client.Request{Method: method, Path: path, Body: body}, &answer)
	r.stopped = !answered(err)
	if status := client.StatusOf(err); err != nil && status != http.StatusNotFound && status != http.StatusConflict {
		r.demand(false, "%s %s was rejected: %w", method, path, err)
	}
	return answer
}

// subscribe returns the id of a new subscription.
func (r *remoteRound) subscribe(ctx context.Context, u uss, place client.Volume) string {
	id := uuid.NewString()
	r.call(ctx, u, http.MethodPut, subscriptions19+id, map[string]any{
		"extents":   map[string]any{"spatial_volume": map[string]any{"footprint": map[string]any{"vertices": verticesOf(place)}}},
		"callbacks": map[string]any{"identification_service_area_url": "https://" + u.ID + ".invalid"},
	})
	return id
}

// readTogether returns two subscriptions as they were at one moment, by reading until no skip comes between.
func (r *remoteRound) readTogether(ctx context.Context, u uss, watchID, idleID string) (watch, idle remoteRecord) {
	read := func(id string) remoteRecord {
		return r.call(ctx, u, http.MethodGet, subscriptions19+id, nil).Subscription
	}
	for before := read(idleID); ; before = idle {
		if watch, idle = read(watchID), read(idleID); idle == before {
			return watch, idle
		}
	}
}

// serviceArea returns how many answers it judged, and the first that was wrong.
func (s *street) serviceArea(ctx context.Context, round int) (judged int, wrong error) {
	home, rival := uss{s.providers[round%len(s.providers)]}, uss{s.providers[(round+1)%len(s.providers)]}
	r, id, place, elsewhere := new(remoteRound), uuid.NewString(), s.away(0, 0), s.away(0, 0)
	west := float64(round%10_000) / 100
	place.Polygon = [][2]float64{{west, 0}, {west + 0.001, 0}, {west, 0.001}}
	elsewhere.Polygon = [][2]float64{{west, 1}, {west + 0.001, 1}, {west, 1.001}}
	var corners []string
	for _, at := range place.Polygon {
		corners = append(corners, fmt.Sprintf("%f,%f", at[1], at[0]))
	}
	idle, watch := r.subscribe(ctx, rival, elsewhere), r.subscribe(ctx, rival, place)
	subscription, skips := r.readTogether(ctx, rival, watch, idle)
	r.demand(subscription.Index <= skips.Index, "after %d skips, a new subscription was %v", skips.Index, subscription)
	body := map[string]any{"extents": extentOf(place), "uss_base_url": "https://" + home.ID + ".invalid"}
	var area remoteRecord
	for earlier, method := range []string{http.MethodPut, http.MethodPut, http.MethodDelete} {
		before, stands, count := area, method == http.MethodPut, earlier+1
		written := r.call(ctx, home, method, strings.TrimSuffix(areas22a+id+"/"+area.Version, "/"), body)
		area = r.call(ctx, rival, http.MethodGet, areas19+"/"+id, nil).Area
		r.demand(area != before && (area.ID == id) == stands, "after write %d, a rival read %v, and before it %v", count, area, before)
		next, skipsBefore := subscription.Index+1, skips.Index
		subscription, skips = r.readTogether(ctx, rival, watch, idle)
		want := next + skips.Index - skipsBefore
		r.demand(subscription.Index == want && want >= next, "after write %d, the subscription was %v, and not at %d", count, subscription, want)
		if written.Area.ID != "" {
			r.demand(written.Area == area || !stands, "write %d answered %v, and a rival read %v", count, written.Area, area)
			told := written.soleNotice() // Each skip came either before the write or after it.
			r.demand(told.ID == watch && next <= told.Index && told.Index <= want, "write %d was told to notify %v", count, written.Subscribers)
		}
		found := r.call(ctx, rival, http.MethodGet, areas19+"?area="+strings.Join(corners, ","), nil).Areas
		r.demand(slices.Equal(found, []remoteRecord{area}) || !stands && len(found) == 0, "after write %d, a search found %v in place of %v", count, found, area)
		pause(ctx, lookEvery)
	}
	for _, ended := range []remoteRecord{subscription, skips} {
		r.call(ctx, rival, http.MethodDelete, subscriptions19+ended.ID+"/"+ended.Version, nil)
		left := r.call(ctx, rival, http.MethodGet, subscriptions19+ended.ID, nil).Subscription
		r.demand(left.ID == "", "a deleted subscription was read as %v", left)
	}
	return r.judged, r.wrong
}
