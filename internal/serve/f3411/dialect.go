package f3411

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/remoteid"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// dialect is what differs between the versions.
type dialect struct {
	base, serviceScope, displayScope string
	// urlNames has each kind's member for its URL. A dot stands for an object within the record.
	urlNames map[remoteid.Kind]string
	// readPut reads a write's body. An outline that is too large gets the status tooLarge.
	readPut     func(c *f3548.Call, kind remoteid.Kind, tooLarge int) (area *geo.Plan, url string, err error)
	appendTimes func(dst []byte, start, end int64) []byte
}

var (
	v22a = dialect{
		base: "/rid/v2/dss/", serviceScope: token.RemoteService, displayScope: token.RemoteDisplay,
		urlNames: map[remoteid.Kind]string{remoteid.Area: "uss_base_url", remoteid.Subscription: "uss_base_url"},
		readPut:  readPut22a, appendTimes: f3548.AppendTimes,
	}
	v19 = dialect{
		base: "/v1/dss/", serviceScope: token.RemoteService19, displayScope: token.RemoteDisplay19,
		urlNames: map[remoteid.Kind]string{remoteid.Area: "flights_url", remoteid.Subscription: "callbacks.identification_service_area_url"},
		readPut:  readPut19, appendTimes: appendTimes19,
	}

	// members has each kind's name in an answer.
	members = map[remoteid.Kind]string{remoteid.Area: "service_area", remoteid.Subscription: "subscription"}

	// These turn F3548's names of fields into those of a search, and of version 19.
	searchNames = strings.NewReplacer(".volume.outline_polygon", "", "area.time_start", "earliest_time", "area.time_end", "latest_time")
	names19     = strings.NewReplacer(".volume.outline_polygon", ".spatial_volume.footprint",
		".volume.altitude_lower", ".spatial_volume.altitude_lo", ".volume.altitude_upper", ".spatial_volume.altitude_hi")
)

func reworded(err error, names *strings.Replacer) error {
	if err == nil {
		return nil
	}
	problem := api.Problem(err)
	return f3548.Refuse(problem.Status, "%s", names.Replace(problem.Message))
}

func readPut22a(c *f3548.Call, _ remoteid.Kind, tooLarge int) (*geo.Plan, string, error) {
	var in struct {
		Extents *f3548.Volume4D `json:"extents"`
		URL     string          `json:"uss_base_url"`
	}
	if err := c.Parameters(&in); err != nil {
		return nil, "", err
	}
	area, err := f3548.ReadArea("extents", in.Extents, tooLarge)
	return area, in.URL, err
}

func readPut19(c *f3548.Call, kind remoteid.Kind, tooLarge int) (_ *geo.Plan, _ string, err error) {
	var in struct {
		Extents struct {
			Volume struct {
				Footprint struct {
					Vertices []f3548.Point `json:"vertices"`
				} `json:"footprint"`
				Low  *float64 `json:"altitude_lo"`
				High *float64 `json:"altitude_hi"`
			} `json:"spatial_volume"`
			Start string `json:"time_start"`
			End   string `json:"time_end"`
		} `json:"extents"`
		URL       string `json:"flights_url"`
		Callbacks struct {
			URL string `json:"identification_service_area_url"`
		} `json:"callbacks"`
	}
	if err := c.Parameters(&in); err != nil {
		return nil, "", err
	}
	if kind == remoteid.Subscription {
		in.URL = in.Callbacks.URL
	}
	x := &in.Extents
	v := geo.Volume{FloorM: *cmp.Or(x.Volume.Low, new(math.Inf(-1))), CeilingM: *cmp.Or(x.Volume.High, new(math.Inf(1)))}
	if v.Start, err = f3548.ReadTime("extents.time_start", x.Start, geo.Always); err != nil {
		return nil, "", err
	}
	if v.End, err = f3548.ReadTime("extents.time_end", x.End, geo.Forever); err != nil {
		return nil, "", err
	}
	area, err := f3548.ReadPolygon("extents", x.Volume.Footprint.Vertices, v, tooLarge)
	return area, in.URL, reworded(err, names19)
}

func appendTimes19(dst []byte, start, end int64) []byte {
	dst = geo.AppendTimeJSON(append(dst, `,"time_start":`...), start)
	return geo.AppendTimeJSON(append(dst, `,"time_end":`...), end)
}

// shown is a record with, for a subscription, its notification index.
type shown struct {
	*remoteid.Record
	count uint32
}

// beginAnswer opens an object, and appends a record as its first member.
func (d *dialect) beginAnswer(dst []byte, r shown) []byte {
	return d.appendRecord(append(dst, `{"`+members[r.Kind]+`":`...), r)
}

func (d *dialect) appendRecord(dst []byte, r shown) []byte {
	dst = api.AppendID(append(dst, `{"id":`...), r.ID)
	dst = api.AppendString(append(dst, `,"owner":`...), r.Manager)
	dst = api.AppendString(append(dst, `,"version":`...), r.Version)
	dst = d.appendTimes(dst, r.Extent.Start, r.Extent.End)
	if r.Kind == remoteid.Subscription {
		dst = strconv.AppendUint(append(dst, `,"notification_index":`...), uint64(r.count), 10)
	}
	outer, inner, nested := strings.Cut(d.urlNames[r.Kind], ".")
	dst = append(api.AppendString(append(dst, ','), outer), ':')
	if nested {
		dst = append(api.AppendString(append(dst, '{'), inner), ':')
		return append(api.AppendString(dst, r.Url), `}}`...)
	}
	return append(api.AppendString(dst, r.Url), '}')
}
