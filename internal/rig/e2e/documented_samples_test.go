package e2e

// This file makes a request that succeeds for each operation of the OpenAPI file.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/google/uuid"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
)

// specimens makes, at one provider, whatever a request needs.
type specimens struct {
	*sweep
	owner, acme, custody string
	hook, cursor         string
	began                time.Time
	// lng and lat are the middle of its region, and aloft is the flight that it has in the air.
	lng, lat float64
	aloft    string
	// made counts the names and places that have been given out.
	made int
}

func newSpecimens(s *sweep, p client.PoolProvider) *specimens {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	s.Cleanup(receiver.Close)
	x := &specimens{sweep: s, owner: p.Credentials.Provider, hook: receiver.URL}
	corners := x.must("getCharter", x.owner, nil).Get(`providers.#(id=="` + p.ID + `").region`).Array()
	for _, corner := range corners {
		x.lng, x.lat = x.lng+corner.Get("0").Num/float64(len(corners)), x.lat+corner.Get("1").Num/float64(len(corners))
	}
	x.acme = x.must("issueCredential", x.owner, object{"operator": "acme"}).Get("token").Str
	x.custody = x.must("issueCredential", x.owner, object{"operator": "desk", "custody": true}).Get("token").Str
	x.must("setWebhookHosts", x.owner, x.hosts())
	x.must("putWebhook", x.acme, object{"url": x.hook}, "hook")
	x.must("putSubscription", x.acme, object{"area": x.area()}, "all")
	x.must("putFlight", x.acme, object{"route": x.mission(true)}, "route")
	x.cursor, x.began = x.must("query", x.acme, object{"area": x.area()}).Get("cursor").String(), time.Now()
	return x
}

func fromNow(d time.Duration) string { return time.Now().Add(d).UTC().Format(time.RFC3339Nano) }

func (x *specimens) name() string {
	x.made++
	return fmt.Sprint("n", x.made)
}

// spot is a place that nothing else uses.
func (x *specimens) spot() []float64 {
	x.made++
	return []float64{x.lng - 0.05 + 0.002*float64(x.made%50), x.lat - 0.04 + 0.002*float64(x.made/50)}
}

func circleAt(centre any, radiusM int) object {
	return object{"circle": object{"center": centre, "radius_m": radiusM}}
}

func (x *specimens) area() object { return circleAt([]float64{x.lng, x.lat}, 3_000) }

func (x *specimens) hosts() object {
	return object{"hosts": []string{strings.TrimPrefix(x.hook, "http://")}}
}

func discAt(centre any, start time.Duration) []any {
	return []any{merged(circleAt(centre, 30), object{"floor_m": 900, "ceiling_m": 930, "start": fromNow(start), "end": fromNow(start + 5*time.Minute)})}
}

func (x *specimens) later() object { return object{"volumes": discAt(x.spot(), time.Hour)} }

func (x *specimens) route() object {
	at := x.spot()
	return object{
		"waypoints": [][]float64{{at[0], at[1], 60}, {at[0], at[1] + 0.0004, 60}}, "above": "takeoff", "takeoff_elevation_m": 400, "ground_elevation_m": []int{395, 405},
		"takes_off": true, "lands": true, "autopilot": "ardupilot", "speed_m_s": 10, "climb_m_s": 3, "depart": fromNow(time.Hour),
	}
}

// mission is a route from a file that takes off, flies 40 m, and may land.
func (x *specimens) mission(lands bool) object {
	at, file := x.spot(), "QGC WPL 110\n"
	for i, item := range []struct {
		frame, command int
		north, height  float64
	}{{0, 16, 0, 400}, {3, 22, 0, 60}, {3, 16, 0.0004, 60}, {3, 21, 0.0004, 0}} {
		if item.command == 21 && !lands {
			break
		}
		file += fmt.Sprintf("%d\t0\t%d\t%d\t0\t0\t0\t0\t%f\t%f\t%f\t1\n", i, item.frame, item.command, at[1]+item.north, at[0], item.height)
	}
	return object{"file": file, "autopilot": "ardupilot", "ground_elevation_m": []int{395, 405}, "speed_m_s": 10, "climb_m_s": 3, "depart": fromNow(time.Hour)}
}

func (x *specimens) zones() object {
	geometry := object{
		"type": "Point", "coordinates": x.spot(), "extent": object{"subType": "Circle", "radius": 40},
		"layer": object{"upper": 500, "upperReference": "WGS84", "lower": 0, "lowerReference": "WGS84", "uom": "m"},
	}
	zone := object{"type": "Feature", "geometry": geometry, "properties": object{"identifier": "Z1", "country": "USA", "type": "PROHIBITED"}}
	return object{"type": "FeatureCollection", "features": []any{zone}}
}

func (x *specimens) accepted() gjson.Result { return x.must("putFlight", x.acme, x.later(), x.name()) }

// flying returns a flight whose drone has reported. It ends the one before, which would fall silent and get a hazard.
func (x *specimens) flying() gjson.Result {
	x.land()
	name := x.name()
	x.aloft = name
	filed := x.must("putFlight", x.acme, object{"volumes": discAt(x.spot(), -time.Second)}, name)
	x.must("activateFlight", x.acme, nil, name)
	x.must("reportPosition", x.acme, reportOf(filed), name)
	return x.must("getFlight", x.acme, nil, name)
}

func (x *specimens) land() {
	if x.aloft != "" {
		x.send("endFlight", call(x.acme, nil, x.aloft))
	}
	x.aloft = ""
}

func centreOf(flight gjson.Result) any { return flight.Get("volumes.0.circle.center").Value() }

func reportOf(flight gjson.Result) object {
	return object{"point": centreOf(flight), "altitude_m": 910, "time": fromNow(0)}
}

// put makes something that a call can then delete, and returns its id.
func (x *specimens) put(operation, token string, body object) string {
	id := uuid.NewString()
	x.must(operation, token, body, id)
	return id
}

// companions are the parameters without which a value of another is refused.
var companions = map[string]map[string]string{
	"above=takeoff":              {"takeoff_elevation_m": "400"},
	"above=ground":               {"ground_elevation_m": "390,410"},
	"geoid_m=1":                  {"above": "sea_level"},
	"takeoff_elevation_m=1":      {"above": "takeoff"},
	"ground_elevation_m=390,410": {"above": "ground"},
	"ground_m=360,380":           {"above": "ground"},
}

// valuesOf returns all of a parameter's values if the file lists them, and otherwise an example.
func (x *specimens) valuesOf(p *openapi3.Parameter) (values []string, isListed bool) {
	for _, value := range enumerated(p.Schema, "", nil)[""] {
		values = append(values, fmt.Sprint(value))
	}
	switch {
	case len(values) > 0:
		return values, true
	case p.Schema.Value.Type.Is(openapi3.TypeBoolean):
		return []string{"true", "false"}, false
	}
	example, has := map[string]string{
		"ground_elevation_m": "390,410", "ground_m": "360,380", "circle": "-97.1,38.3,5000", "polygon": "-97.2,38.3,-97,38.3,-97.1,38.5",
		"start": fromNow(0), "end": fromNow(time.Hour), "flight": "route", "subscription": "all", "after": x.cursor, "Last-Event-ID": x.cursor,
		"If-Match": "*", "Idempotency-Key": "UUID", "Airpact-Call": "UUID",
	}[p.Name]
	if !has {
		example = "1"
	}
	return []string{example}, false
}

// set gives a value to a member of a body, or of the first item of a list there. It adds whatever should hold that member.
func (x *specimens) set(body object, path []string, value any) {
	name := path[0]
	if len(path) == 1 {
		body[name] = value
		switch {
		case body["before"] != nil: // It has its route's heights.
		case name == "above" && value == "takeoff":
			body["takeoff_elevation_m"] = 400
		case name == "above":
			delete(body, "takeoff_elevation_m")
			if value == "ground" {
				body["ground_elevation_m"] = []int{395, 405}
			}
		case name == "aircraft":
			delete(body, "autopilot")
		}
		return
	}
	if name == "route" && (path[1] == "finish" || path[1] == "via") { // Those need a mission, and one that ends in the air.
		body[name] = x.mission(false)
		delete(body, "volumes")
	}
	if body[name] == nil {
		switch name {
		case "route":
			body[name] = x.route()
			delete(body, "volumes")
		case "via":
			body[name] = []any{object{"before": 2, "waypoints": [][]float64{append(x.spot(), 60)}}}
		case "area":
			body[name] = x.area()
		case "volumes", "more_areas":
			body[name] = discAt(x.spot(), time.Hour)
		default:
			body[name] = []any{object{}}
		}
	}
	inner, isObject := body[name].(object)
	if !isObject {
		inner = body[name].([]any)[0].(object)
	}
	x.set(inner, path[1:], value)
}

// samples has a maker for every operation. A read that it does not name is made by the provider, about a flight in the air.
func (x *specimens) samples() map[string]func() sample {
	all := merged(x.flightSamples(), x.providerSamples())
	for name, operation := range x.operations {
		if all[name] != nil {
			continue
		}
		all[name] = func() sample {
			switch path := operation.path; {
			case strings.HasPrefix(path, "/v1/flights/"):
				return call(x.acme, nil, x.flying().Get("id").Str)
			case strings.HasPrefix(path, "/v1/reservations/"):
				return call(x.owner, nil, x.flying().Get("reservation").Str)
			case operation.method == http.MethodGet:
				return call(x.owner, nil, "acme")
			}
			return call(x.owner, object{})
		}
	}
	return all
}

func call(token string, body object, ids ...string) sample {
	return sample{token: token, body: body, ids: ids}
}

func (x *specimens) flightSamples() map[string]func() sample {
	inAir := func(with func(f gjson.Result, id, reservation, pass string) sample) func() sample {
		return func() sample {
			f := x.flying()
			return with(f, f.Get("id").Str, f.Get("reservation").Str, f.Get("pass").Str)
		}
	}
	declaration := func(f gjson.Result) object { return object{"state": "contingent", "volumes": discAt(centreOf(f), 0)} }
	return map[string]func() sample{
		"listFlights":    func() sample { return call(x.acme, nil) },
		"putFlight":      func() sample { return call(x.acme, x.later(), x.name()) },
		"check":          func() sample { return call(x.acme, x.later()) },
		"previewRoute":   func() sample { return call(x.acme, object{"route": x.route()}) },
		"getMission":     func() sample { return call(x.acme, nil, "route") },
		"cancelFlight":   func() sample { return call(x.acme, nil, x.accepted().Get("id").Str) },
		"activateFlight": func() sample { return call(x.acme, nil, x.accepted().Get("id").Str) },
		"putShift": func() sample {
			return call(x.acme, object{"flights": []string{x.accepted().Get("id").Str}, "by_s": 60}, x.name())
		},
		"endFlight":      inAir(func(_ gjson.Result, id, _, _ string) sample { return call(x.acme, nil, id) }),
		"declare":        inAir(func(f gjson.Result, id, _, _ string) sample { return call(x.acme, declaration(f), id) }),
		"reportPosition": inAir(func(f gjson.Result, id, _, _ string) sample { return call(x.acme, reportOf(f), id) }),
		"reportPositions": inAir(func(f gjson.Result, id, _, _ string) sample {
			return call(x.acme, object{"reports": []any{merged(reportOf(f), object{"flight": id})}})
		}),
		"reportPositionsWithPasses": inAir(func(f gjson.Result, _, reservation, pass string) sample {
			return call(reservation+"."+pass, object{"reports": []any{merged(reportOf(f), object{"reservation": reservation, "pass": pass})}})
		}),
		"reportPositionWithPass": inAir(func(f gjson.Result, _, reservation, pass string) sample { return call(pass, reportOf(f), reservation) }),
		"endWithSecret": inAir(func(f gjson.Result, _, reservation, pass string) sample {
			return call(pass, object{"secret": f.Get("end_secret").Str}, reservation)
		}),
		"declareInCustody": inAir(func(f gjson.Result, _, reservation, _ string) sample {
			return call(x.custody, declaration(f), reservation)
		}),
		"getReservationPosition":    inAir(func(_ gjson.Result, _, reservation, _ string) sample { return call(x.custody, nil, reservation) }),
		"cancelFlightOfReservation": func() sample { return call(x.owner, nil, x.accepted().Get("reservation").Str) },
		"listCustody":               func() sample { return call(x.custody, nil) },
		"watchCustody":              func() sample { return call(x.custody, nil) },
		"query":                     func() sample { return call(x.acme, object{"area": x.area()}) },
		"readHistory":               func() sample { return call(x.acme, object{"area": x.area(), "at": x.began}) },
		"events":                    func() sample { return sample{token: x.acme, options: map[string]string{"subscription": "all"}} },
		"putSubscription":           func() sample { return call(x.acme, object{"area": x.area()}, "other") },
		"getSubscription":           func() sample { return call(x.acme, nil, "all") },
		"deleteSubscription":        func() sample { return call(x.acme, nil, x.put("putSubscription", x.acme, object{"area": x.area()})) },
		"putWebhook":                func() sample { return call(x.acme, object{"url": x.hook}, "hook") },
		"getWebhook":                func() sample { return call(x.acme, nil, "hook") },
		"deleteWebhook": func() sample {
			x.must("putWebhook", x.acme, object{"url": x.hook}, "other")
			return call(x.acme, nil, "other")
		},
	}
}

func (x *specimens) providerSamples() map[string]func() sample {
	pad := func() object {
		return merged(circleAt([]float64{x.lng, x.lat - 0.06}, 5), object{"floor_m": 170, "ceiling_m": 200})
	}
	stop := func() object { return object{"area": circleAt([]float64{-96, 39}, 99), "end": fromNow(time.Hour)} }
	issued := func() sample {
		return call(x.owner, nil, x.must("issueCredential", x.owner, object{"operator": "birch"}).Get("id").Str)
	}
	admission := func() sample {
		return call(x.owner, nil, x.put("putRestriction", x.owner, x.later()), uuid.NewString())
	}
	limits := func() sample { return call(x.owner, object{"limits": object{"flights": 5}}, "birch") }
	padID, hour := uuid.NewString(), time.Now().UTC().Truncate(time.Hour)
	return map[string]func() sample{
		"findFlown": func() sample {
			return call(x.owner, object{"area": merged(x.area(), object{"start": x.began, "end": fromNow(0)})})
		},
		"getConformance": func() sample {
			return sample{token: x.owner, options: map[string]string{"from": hour.Format(time.RFC3339), "until": hour.Add(time.Hour).Format(time.RFC3339)}}
		},
		"putReservation":    func() sample { return call(x.owner, x.later(), uuid.NewString()) },
		"deleteReservation": func() sample { return call(x.owner, nil, x.put("putReservation", x.owner, x.later())) },
		"putRestriction":    func() sample { return call(x.owner, x.later(), uuid.NewString()) },
		"deleteRestriction": func() sample { return call(x.owner, nil, x.put("putRestriction", x.owner, x.later())) },
		"admit":             admission,
		"withdrawAdmission": admission,
		"importGeozones":    func() sample { return call(x.owner, x.zones(), x.name()) },
		"liftGeozones": func() sample {
			set := x.name()
			edition := x.must("importGeozones", x.owner, x.zones(), set).Get("edition").String()
			return sample{token: x.owner, ids: []string{set}, options: map[string]string{"If-Match": `"` + edition + `"`}}
		},
		"putTerms":        func() sample { return call(x.owner, object{"closures": []any{}}) },
		"setWebhookHosts": func() sample { return call(x.owner, x.hosts()) },
		"putPad":          func() sample { return call(x.owner, pad(), padID) },
		"deletePad": func() sample {
			x.must("putPad", x.owner, pad(), padID)
			return call(x.owner, nil, padID)
		},
		"putGroundStop":     func() sample { return call(x.owner, stop(), "squall") },
		"liftGroundStop":    func() sample { return call(x.owner, nil, x.put("putGroundStop", x.owner, stop())) },
		"setOperator":       limits,
		"changeOperator":    limits,
		"issueCredential":   func() sample { return call(x.owner, object{"operator": "birch"}) },
		"revokeCredential":  issued,
		"confirmCredential": issued,
	}
}
