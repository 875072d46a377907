// Package geozone reads UAS geographical zones, in EUROCAE's ED-318 and ED-269
// formats, and makes of each the volumes that it closes.
//
// The volumes always hold all that the zone closes. Where a zone leaves something
// open to doubt, or says what volumes cannot, they hold more, and a note says why. A
// value that cannot be read refuses the whole file, so no zone is ever left out silently.
// The same file gives the same volumes for a week at a time.
package geozone

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// MaxBytes is the longest file.
	MaxBytes = 64 << 20
	// maxZones is the most zones in a file.
	maxZones = 50_000
	// maxWork bounds the vertices, volumes and daily periods that one file unfolds into.
	maxWork = 20_000_000
	// volumeWork is what a volume or a daily period counts for, in vertices.
	volumeWork         = 10
	maxIdentifierBytes = 100
	// maxProblems is how many faulty zones a refusal names.
	maxProblems = 10
)

// File is what a file of zones closes.
type File struct {
	Zones []Zone
	// ValidFrom is set if the file says that it is not in force yet. No zone starts before it.
	ValidFrom time.Time
}

// Zone is one zone of a file.
type Zone struct {
	// Name is its country and identifier, and a number if an earlier zone has the same.
	Name string
	// Reason says what the zone is, and whom to ask about it.
	Reason string
	// Plan is nil if the zone closes nothing from now on.
	Plan *geo.Plan
	// Notes say why there is no plan, or why it holds more than the zone.
	Notes []string
}

// reader holds what all the zones of a file share.
type reader struct {
	site      *heights.Site
	now       time.Time
	validFrom time.Time
	// otherGeoid says that the file's sea level is not the standard's.
	otherGeoid bool
	work       int
	// notes are those of the zone that is being read.
	notes []string
}

var errTooMuch = fmt.Errorf("unfolds into over %d million vertices; import it in parts, each under its own name", maxWork/1_000_000)

// Read reads a file as it was saved. site places the ground and sea level. An error completes the sentence "The file".
func Read(content []byte, site *heights.Site, now time.Time) (*File, error) {
	root, err := parse(content)
	if err != nil {
		return nil, err
	}
	r := &reader{site: site, now: now}
	if err := r.readMetadata(root.Get("metadata")); err != nil {
		return nil, err
	}
	features, err := featuresOf(root)
	if err != nil {
		return nil, err
	}
	file, seen := &File{ValidFrom: r.validFrom}, map[string]int{}
	var problems []string
	for i, feature := range features {
		zone, err := r.readZone(feature)
		if r.work > maxWork {
			return nil, errTooMuch
		}
		if err != nil {
			problems = append(problems, fmt.Sprintf("zone %d (%s): %v", i+1, cmp.Or(zone.Name, "unnamed"), err))
		}
		if len(problems) == maxProblems {
			break
		}
		for name := zone.Name; seen[zone.Name] > 0; zone.Name = fmt.Sprintf("%s#%d", name, seen[name]) {
			seen[name]++
		}
		seen[zone.Name], file.Zones = 1, append(file.Zones, zone)
	}
	if problems != nil {
		return nil, errors.New("has zones that cannot be read: " + strings.Join(problems, "; "))
	}
	return file, nil
}

func parse(content []byte) (gjson.Result, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err == nil {
		err = json.Unmarshal(text, &struct{}{}) // It also refuses repeated names, and nesting that is too deep.
	}
	if _, isNoObject := errors.AsType[*json.SemanticError](err); isNoObject {
		return gjson.Result{}, errNoZones
	} else if err != nil {
		return gjson.Result{}, fmt.Errorf("is not JSON in UTF-8: %.200s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	return gjson.ParseBytes(text), nil
}

var errNoZones = errors.New(`has no zones: it must be an object with a list of them, as "features" or "UASZoneList"`)

func featuresOf(root gjson.Result) (features []gjson.Result, _ error) {
	for _, name := range []string{"features", "UASZoneList"} {
		root.Get(name).ForEach(func(_, feature gjson.Result) bool {
			features = append(features, feature)
			return len(features) <= maxZones
		})
	}
	if len(features) > maxZones {
		return nil, fmt.Errorf("has over %d zones; import it in parts, each under its own name", maxZones)
	} else if len(features) == 0 {
		return nil, errNoZones
	}
	return features, nil
}

func (r *reader) readMetadata(metadata gjson.Result) error {
	from, to, err := readDates(metadata, "validFrom", "validTo")
	switch {
	case err != nil:
		return fmt.Errorf("has metadata that cannot be read: %w", err)
	case !to.After(r.now):
		return fmt.Errorf("was valid only until %s; import the present edition", to.UTC().Format(time.RFC3339))
	case from.After(r.now):
		r.validFrom = from
	}
	r.otherGeoid = given(metadata.Get("otherGeoid"))
	return nil
}

// given is false of a member that is absent, null or empty text. Publishers use all three.
func given(value gjson.Result) bool { return value.String() != "" }

// word returns a code in the case in which the standards spell it.
func word(value gjson.Result) string { return strings.ToUpper(strings.TrimSpace(value.String())) }

// unreadable names a value and what it should have been.
func unreadable(name string, value gjson.Result, wanted string) error {
	return fmt.Errorf("%s is %.60s, and must be %s", name, cmp.Or(strings.Join(strings.Fields(fmt.Sprintf("%.500s", value.Raw)), " "), "missing"), wanted)
}

func (r *reader) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.notes, text) {
		r.notes = append(r.notes, text)
	}
}

// spend reports whether the file is still within maxWork.
func (r *reader) spend(work int) bool {
	r.work += work
	return r.work <= maxWork
}

// members are those of a JSON object.
type members = map[string]gjson.Result

// readZone takes an ED-318 feature, or an ED-269 zone, which is its own properties.
func (r *reader) readZone(feature gjson.Result) (zone Zone, err error) {
	r.notes = nil
	outer := feature.Map()
	properties := outer
	if outer["properties"].IsObject() {
		properties = outer["properties"].Map()
	}
	identifier := strings.TrimSpace(properties["identifier"].String())
	if identifier == "" || len(identifier) > maxIdentifierBytes {
		return zone, unreadable("identifier", properties["identifier"], fmt.Sprintf("1 to %d bytes of text", maxIdentifierBytes))
	}
	zone.Name = strings.TrimPrefix(fmt.Sprintf("%.3s/%s", word(properties["country"]), identifier), "/")
	member := "type"
	if properties["restriction"].Exists() {
		member = "restriction"
	}
	switch kind := word(properties[member]); {
	case closing[kind] != "":
		zone.Reason = reasonOf(closing[kind], properties)
		zone.Plan, err = r.readPlan(properties, outer["geometry"])
	case kind == "NO_RESTRICTION", kind == "USPACE":
		r.note("It is of type %s, which closes nothing.", kind)
	default:
		err = unreadable(member, properties[member], "PROHIBITED, REQ_AUTHORIZATION, CONDITIONAL, NO_RESTRICTION or USPACE")
	}
	zone.Notes = r.notes
	return zone, err
}

// closing words the types that close the sky. No node can judge a zone's conditions, so its authority admits those that meet them.
var closing = map[string]string{
	"PROHIBITED": "Prohibited", "REQ_AUTHORIZATION": "Needs authorisation", "REQ_AUTHORISATION": "Needs authorisation", "CONDITIONAL": "Conditional",
}

// readPlan repeats each of a zone's shapes for each of its spans.
func (r *reader) readPlan(properties members, geometry gjson.Result) (*geo.Plan, error) {
	shapes, err := r.readShapes(geometry)
	if err != nil {
		return nil, err
	}
	spans, err := r.readSpans(properties, shapes)
	if err != nil {
		return nil, err
	}
	if len(spans) == 0 || !spans[len(spans)-1].end.After(r.now) {
		r.notes = []string{"Its times are over."}
		return nil, nil //nolint:nilnil // It closes nothing.
	}
	if most := min(geo.MaxVolumes/len(shapes), geo.MaxVertices/verticesOf(shapes)); len(spans) > most {
		spans[most-1].end = spans[len(spans)-1].end
		spans = spans[:most]
		r.note("Its times and outline are too much for one restriction, so it is closed without a break from %s.", day(spans[most-1].start))
	}
	if !r.spend(len(spans) * (verticesOf(shapes) + volumeWork*len(shapes))) {
		return nil, errTooMuch
	}
	var volumes []geo.Volume
	for _, s := range spans {
		for _, v := range shapes {
			v.Start, v.End = s.start.UnixMicro(), s.end.Add(time.Microsecond-1).UnixMicro()
			volumes = append(volumes, v)
		}
	}
	return geo.NewPlan(volumes)
}

// reasonOf leaves out the name of a contact, since every node keeps a reason for good.
func reasonOf(kind string, properties members) string {
	sentences := []string{kind + ": " + cmp.Or(textOf(properties["name"]), textOf(properties["identifier"])) + "."}
	add := func(prefix string, values ...gjson.Result) {
		var parts []string
		for _, value := range values {
			if text := textOf(value); text != "" {
				parts = append(parts, text)
			}
		}
		if parts != nil {
			sentences = append(sentences, prefix+strings.TrimSuffix(strings.Join(parts, ", "), ".")+".")
		}
	}
	add("Reason: ", properties["reason"], properties["otherReasonInfo"])
	add("", properties["message"])
	add("Conditions: ", properties["restrictionConditions"])
	for _, authority := range properties["zoneAuthority"].Array() {
		add("Contact: ", authority.Get("name"), authority.Get("email"), authority.Get("phone"), authority.Get("siteURL"))
	}
	text := strings.Join(sentences, " ")
	if len(text) > index.MaxReasonBytes {
		text = strings.ToValidUTF8(text[:index.MaxReasonBytes-len("…")], "") + "…"
	}
	return text
}

// textOf reads a text, a list of texts, or a list of translations. Of those it takes the English, or else the first.
func textOf(value gjson.Result) string {
	var texts []string
	for _, item := range value.Array() {
		switch {
		case !item.IsObject():
			texts = append(texts, item.String())
		case strings.HasPrefix(word(item.Get("lang")), "EN"), texts == nil:
			texts = []string{item.Get("text").String()}
		}
	}
	return strings.Join(strings.Fields(strings.Join(texts, ", ")), " ")
}
