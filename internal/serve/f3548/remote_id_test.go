package f3548_test

// These test package f3411, which is served through this package and needs its rig.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/serve/f3411"
	"github.com/airpact/airpact/internal/serve/f3548"
)

const (
	get, put, remove = http.MethodGet, http.MethodPut, http.MethodDelete
	ok, bad          = http.StatusOK, http.StatusBadRequest
	address          = "https://uss.example/rid"
)

type object = map[string]any

// ring is pairs of latitude and longitude.
type ring [][2]float64

func square(lat, lng, side float64) ring {
	return ring{{lat, lng}, {lat + side, lng}, {lat + side, lng + side}, {lat, lng + side}}
}

var here, beside, far, huge = square(50, 100, 0.01), square(50.01, 100.01, 0.01), square(51, 100, 0.01), square(37, -81, 1)

func (r ring) query() string {
	var numbers []string
	for _, at := range r {
		numbers = append(numbers, fmt.Sprint(at[0], ",", at[1]))
	}
	return "?area=" + strings.Join(numbers, ",")
}

// remoteID is one version's API, with a service provider of alpha's and a display provider of bravo's.
type remoteID struct {
	*f3548.Rig
	is19                 bool
	areas, subscriptions string
	service, display     f3548.Client
	// rival has both scopes, and the service provider's name at another provider.
	rival f3548.Client
}

func newRemoteID(r *f3548.Rig, is19 bool) remoteID {
	base, writing, reading := "/rid/v2/dss/", "rid.service_provider", "rid.display_provider"
	if is19 {
		base, writing, reading = "/v1/dss/", "dss.write.identification_service_areas", "dss.read.identification_service_areas"
	}
	return remoteID{
		r, is19, base + "identification_service_areas", base + "subscriptions",
		r.Client("alpha", "service", writing), r.Client("bravo", "display", reading), r.Client("bravo", "service", writing+" "+reading),
	}
}

func eachVersion(t *testing.T, test func(remoteID)) {
	for name, is19 := range map[string]bool{"22a": false, "19": true} {
		t.Run(name, func(t *testing.T) { test(newRemoteID(f3548.NewRig(t, f3411.Mount), is19)) })
	}
}

// body suits both kinds. Its times are from now, and one of 0 is left out.
func (v remoteID) body(outline ring, start, end time.Duration) object {
	vertices := []object{}
	for _, at := range outline {
		vertices = append(vertices, object{"lat": at[0], "lng": at[1]})
	}
	extents := object{"volume": object{"outline_polygon": object{"vertices": vertices}}}
	body := object{"extents": extents, "uss_base_url": address}
	if v.is19 {
		extents = object{"spatial_volume": object{"footprint": object{"vertices": vertices}, "altitude_lo": 0, "altitude_hi": 400}}
		body = object{"extents": extents, "flights_url": address, "callbacks": object{"identification_service_area_url": address}}
	}
	for name, after := range map[string]time.Duration{"time_start": start, "time_end": end} {
		if at := v.Clock().Add(after); after != 0 && v.is19 {
			extents[name] = at
		} else if after != 0 {
			extents[name] = object{"format": "RFC3339", "value": at}
		}
	}
	return body
}

func (v remoteID) time(record gjson.Result, name string) time.Time {
	if !v.is19 {
		name += ".value"
	}
	return record.Get(name).Time()
}

func fresh(collection string) string { return collection + "/" + uuid.NewString() }

func pathOf(collection string, record gjson.Result) string {
	return collection + "/" + record.Get("id").Str
}

func nextOf(collection string, record gjson.Result) string {
	return pathOf(collection, record) + "/" + record.Get("version").Str
}

func (v remoteID) serve(outline ring, start, end time.Duration) gjson.Result {
	return v.service.Call(ok, put, fresh(v.areas), v.body(outline, start, end)).Get("service_area")
}

func (v remoteID) watch(outline ring, end time.Duration) gjson.Result {
	return v.display.Call(ok, put, fresh(v.subscriptions), v.body(outline, 0, end)).Get("subscription")
}

func (v remoteID) found(c f3548.Client, path string) string {
	return c.Call(ok, get, path, nil).Get("s*s").Raw
}

func only(record gjson.Result) string { return "[" + record.Raw + "]" }

func TestAServiceAreasLife(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		area := v.serve(here, 10*time.Minute, 20*time.Minute)
		require.Equal(v, "service", area.Get("owner").Str)
		require.Equal(v, address, area.Get(map[bool]string{false: "uss_base_url", true: "flights_url"}[v.is19]).Str)
		require.Equal(v, v.Clock().Add(10*time.Minute), v.time(area, "time_start"))
		require.Equal(v, v.Clock().Add(20*time.Minute), v.time(area, "time_end"))
		require.Len(v, area.Map(), 6, "it has no outline")
		require.Equal(v, area.Raw, v.display.Call(ok, get, pathOf(v.areas, area), nil).Get("service_area").Raw)

		at := func(minutes int) string {
			return v.Clock().Add(time.Duration(minutes) * time.Minute).Format(time.RFC3339Nano)
		}
		for query, want := range map[string]string{
			here.query(): only(area), beside.query(): only(area), far.query(): "[]",
			here.query() + "&earliest_time=" + at(20): only(area), here.query() + "&earliest_time=" + at(21): "[]",
			here.query() + "&latest_time=" + at(10): only(area), here.query() + "&latest_time=" + at(9): "[]",
		} {
			require.Equal(v, want, v.found(v.display, v.areas+query), query)
		}

		body := v.body(far, 0, time.Hour)
		v.service.Call(http.StatusConflict, put, pathOf(v.areas, area), body)
		for _, method := range []string{put, remove} {
			v.rival.Call(http.StatusForbidden, method, nextOf(v.areas, area), body)
			v.service.Call(http.StatusConflict, method, nextOf(v.areas, area)+"0", body)
			v.service.Call(bad, method, pathOf(v.areas, area)+"/", body)
		}
		moved := v.service.At("bravo").Call(ok, put, nextOf(v.areas, area), body).Get("service_area")
		require.NotEqual(v, area.Get("version").Str, moved.Get("version").Str)
		require.Equal(v, only(moved), v.found(v.display, v.areas+far.query()))
		other := newRemoteID(v.Rig, !v.is19)
		other.service.Call(ok, remove, nextOf(other.areas, moved), nil)
		v.display.Call(http.StatusNotFound, get, pathOf(v.areas, area), nil)
		v.service.Call(ok, put, pathOf(v.areas, area), body)
	})
}

func TestEachWriteOfAServiceAreaNamesItsSubscribers(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		area := v.serve(here, 0, time.Hour)
		answer := v.display.Call(ok, put, fresh(v.subscriptions), v.body(beside, 0, 0))
		sub := answer.Get("subscription")
		require.Equal(v, only(area), answer.Get("service_areas").Raw)
		require.Regexp(v, "^[a-z0-9]{10,}$", sub.Get("version").Str)
		require.Equal(v, address, sub.Get(map[bool]string{false: "uss_base_url", true: "callbacks.identification_service_area_url"}[v.is19]).Str)
		require.Equal(v, v.Clock(), v.time(sub, "time_start"))
		require.Equal(v, v.Clock().Add(24*time.Hour), v.time(sub, "time_end"))
		require.Equal(v, only(sub), v.found(v.display.At("alpha"), v.subscriptions+here.query()))
		require.Equal(v, "[]", v.found(v.rival, v.subscriptions+here.query()))
		v.rival.Call(http.StatusForbidden, get, pathOf(v.subscriptions, sub), nil)

		write := func(method string, outline ring) string {
			answer := v.service.Call(ok, method, nextOf(v.areas, area), v.body(outline, 0, 0))
			area = answer.Get("service_area")
			return answer.Get("subscribers").Raw
		}
		told := func(count int) string {
			return fmt.Sprintf(`[{"url":%q,"subscriptions":[{"subscription_id":%s,"notification_index":%d}]}]`, address, sub.Get("id").Raw, count)
		}
		require.Equal(v, []string{told(1), "[]", told(2), told(3)}, []string{write(put, far), write(put, far), write(put, here), write(remove, nil)})

		moved := v.display.Call(ok, put, nextOf(v.subscriptions, sub), v.body(far, 0, 0)).Get("subscription")
		require.EqualValues(v, 3, moved.Get("notification_index").Int())
		v.display.Call(bad, put, nextOf(v.subscriptions, moved), v.body(far, 0, 25*time.Hour))
		v.display.Call(bad, put, pathOf(v.subscriptions, moved), v.body(far, time.Second, 25*time.Hour))
		v.display.Call(http.StatusConflict, put, nextOf(v.subscriptions, sub), v.body(far, 0, 0))
		v.display.Call(bad, remove, nextOf(v.subscriptions, sub), nil)
		v.display.Call(bad, remove, pathOf(v.subscriptions, sub)+"/", nil)
		require.Equal(v, moved.Raw, v.display.Call(ok, remove, nextOf(v.subscriptions, moved), nil).Get("subscription").Raw)
		v.display.Call(http.StatusNotFound, get, pathOf(v.subscriptions, sub), nil)
	})
}

func TestWhatHasEndedIsFoundOnlyByItsID(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		area, sub := v.serve(here, 0, 5*time.Second), v.watch(here, 5*time.Second)
		v.SetClock(v.Clock().Add(20 * time.Second))
		v = newRemoteID(v.Rig, v.is19)
		require.Equal(v, "[]", v.found(v.display, v.areas+here.query()+"&earliest_time=2000-01-01T00:00:00Z"))
		require.Equal(v, "[]", v.found(v.display, v.subscriptions+here.query()))
		v.display.Call(ok, get, pathOf(v.areas, area), nil)
		v.display.Call(ok, get, pathOf(v.subscriptions, sub), nil)
		later := v.display.Call(ok, put, fresh(v.subscriptions), v.body(here, 0, 0))
		require.Equal(v, "[]", later.Get("service_areas").Raw)
		told := v.service.Call(ok, remove, nextOf(v.areas, area), nil).Get("subscribers.0.subscriptions.#.subscription_id")
		require.Equal(v, only(later.Get("subscription.id")), told.Raw)
	})
}

func TestASubjectHasTenSubscriptionsInOnePlace(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		for range 10 {
			v.watch(here, 0)
		}
		v.display.Call(http.StatusTooManyRequests, put, fresh(v.subscriptions), v.body(here, 0, 0))
		v.rival.Call(ok, put, fresh(v.subscriptions), v.body(here, 0, 0))
		v.watch(beside, 0)
	})
}

func TestRemoteIDRefusesBadInputAndTokens(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		closed, good := slices.Concat(here, here[:1]), v.body(here, 0, time.Hour)
		for collection, c := range map[string]f3548.Client{v.areas: v.service, v.subscriptions: v.display} {
			for _, body := range []any{
				[]byte("{"), object{}, object{"extents": object{}}, object{"extents": good["extents"]},
				v.body(nil, 0, time.Hour), v.body(closed, 0, time.Hour), v.body(square(130, 0, 0.01), 0, time.Hour),
				v.body(here, -10*time.Minute, time.Hour), v.body(here, 2*time.Hour, time.Hour), v.body(here, -2*time.Minute, -time.Minute),
			} {
				c.Call(bad, put, fresh(collection), body)
			}
			c.Call(bad, put, collection+"/7", good)
			for _, query := range []string{"", "?area=", "?area=1,2", "?area=NaN,0,0,Inf,1,1", here.query() + ",1", closed.query(), here.query() + "&latest_time=x"} {
				v.display.Call(bad, get, collection+query, nil)
			}
			v.display.Call(http.StatusRequestEntityTooLarge, get, collection+huge.query(), nil)
			for _, bearer := range []string{"", "a.b.c"} {
				v.Bearing(bearer).Call(http.StatusUnauthorized, put, fresh(collection), good)
				v.Bearing(bearer).Call(http.StatusUnauthorized, get, fresh(collection), nil)
				v.Bearing(bearer).Call(http.StatusUnauthorized, remove, fresh(collection)+"/1", nil)
				v.Bearing(bearer).Call(http.StatusUnauthorized, get, collection+here.query(), nil)
			}
			require.Equal(v, "[]", v.found(v.display, collection+here.query()))
		}
		v.service.Call(bad, put, fresh(v.areas), v.body(here, 0, 0))
		v.service.Call(http.StatusRequestEntityTooLarge, put, fresh(v.areas), v.body(huge, 0, time.Hour))
		v.display.Call(bad, put, fresh(v.subscriptions), v.body(huge, 0, time.Hour))
		v.display.Call(bad, put, fresh(v.subscriptions), v.body(here, 0, 25*time.Hour))
		v.display.Call(http.StatusForbidden, put, fresh(v.areas), good)
		v.service.Call(http.StatusForbidden, put, fresh(v.subscriptions), good)
		v.Client("alpha", "uss", "utm.strategic_coordination").Call(http.StatusForbidden, get, v.areas+here.query(), nil)
	})
}

func TestNoRemoteIDReadIsAnsweredWithoutABarrier(t *testing.T) {
	eachVersion(t, func(v remoteID) {
		area, sub := v.serve(here, 0, time.Hour), v.watch(here, 0)
		v.Cut("bravo")
		for _, path := range []string{pathOf(v.areas, area), pathOf(v.subscriptions, sub), v.areas + here.query(), v.subscriptions + here.query()} {
			v.display.Call(http.StatusServiceUnavailable, get, path, nil)
		}
	})
}
