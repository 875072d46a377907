// Package geozone reads UAS geographical zones, in EUROCAE's ED-318 and ED-269
// formats, and makes of each the volumes that it closes.
//
// The volumes always hold all that the zone closes. Where a zone leaves something
// open to doubt, or says what volumes cannot, they hold more, and a note says why. A
// value that cannot be read refuses the whole file, so no zone is ever left out silently.
// The same file gives the same volumes for a week at a time, or for a day if a zone is very large.
package geozone

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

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
	// ValidFrom is set if the file says that it, or any of it, is not in force yet.
	ValidFrom time.Time
	// Digest tells one file from another. Its zones cannot, since they depend on when it is read.
	Digest [sha256.Size]byte
}

// Zone is one zone of a file.
type Zone struct {
	// Name is its country and identifier, and a mark of what it closes if another zone has the same.
	Name string
	// Reason says what the zone is, and whom to ask about it.
	Reason string
	// Plan is nil if the zone closes nothing from now on.
	Plan *geo.Plan
	// Schedule is set if the plan ends in a span that closes more than the zone does. Renew moves that span on.
	Schedule string
	// Notes say why there is no plan, or why it holds more than the zone.
	Notes []string
	// readAt is when it was read, and from is that or when its edition starts, whichever is later.
	readAt, from time.Time
}

// reader holds what all the zones of a file share.
type reader struct {
	site      *heights.Site
	now       time.Time
	validFrom time.Time
	// edition is that of the zone that is being read.
	edition
	work int
	// notes and exactUntil are those of the zone that is being read. exactUntil is zero if all its times are exact.
	notes      []string
	exactUntil time.Time
}

var errTooMuch = fmt.Errorf("unfolds into over %d million vertices; import it in parts, each under its own name", maxWork/1_000_000)

// Read reads a file as it was saved. site places the ground and sea level. An error completes the sentence "The file".
func Read(content []byte, site *heights.Site, now time.Time) (*File, error) {
	root, err := parse(content)
	if err != nil {
		return nil, err
	}
	features, wrappers, err := featuresOf(root)
	if err != nil {
		return nil, err
	}
	r := &reader{site: site, now: now}
	for _, wrapper := range wrappers {
		if err := r.readMetadata(wrapper); err != nil {
			return nil, err
		}
	}
	var zones []Zone
	var problems []string
	whole := r.edition
	for i, feature := range features {
		r.edition = whole
		zone, err := r.readZone(partsOf(feature))
		if r.work > maxWork {
			return nil, errTooMuch
		}
		if err != nil {
			problems = append(problems, fmt.Sprintf("zone %d (%s): %v", i+1, cmp.Or(zone.Name, "unnamed"), err))
		}
		if len(problems) == maxProblems {
			break
		}
		zones = append(zones, zone)
	}
	if problems != nil {
		return nil, errors.New("has zones that cannot be read: " + strings.Join(problems, "; "))
	}
	markNamesakes(zones, features)
	return &File{Zones: zones, ValidFrom: r.validFrom, Digest: sha256.Sum256(content)}, nil
}

// markNamesakes makes every name unique. Admissions go with a name, so none depends on the
// order of the zones, but among those that close the same sky.
func markNamesakes(zones []Zone, features []gjson.Result) {
	count, seen := map[string]int{}, map[string]int{}
	for _, zone := range zones {
		count[zone.Name]++
	}
	for i := range zones {
		zone := &zones[i]
		if count[zone.Name] == 1 {
			continue
		}
		name := zone.Name + "#" + partsOf(features[i]).mark()
		for zone.Name = name; seen[zone.Name]+count[zone.Name] > 0; zone.Name = fmt.Sprintf("%s#%d", name, seen[name]) {
			seen[name]++
		}
		seen[zone.Name] = 1
	}
}

// given is false of a member that is absent, null or empty text. Publishers use all three.
func given(value gjson.Result) bool { return value.String() != "" }

// itemsOf joins those of some lists that are given.
func itemsOf(lists ...gjson.Result) (items []gjson.Result) {
	for _, list := range lists {
		if given(list) {
			items = append(items, list.Array()...)
		}
	}
	return items
}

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

func (r *reader) readZone(p parts) (zone Zone, err error) {
	r.notes = nil
	properties := p.properties
	identifier := strings.TrimSpace(properties["identifier"].String())
	if identifier == "" || len(identifier) > maxIdentifierBytes {
		return zone, unreadable("identifier", properties["identifier"], fmt.Sprintf("1 to %d bytes of text", maxIdentifierBytes))
	}
	zone.Name = strings.TrimPrefix(fmt.Sprintf("%.3s/%s", word(properties["country"]), identifier), "/")
	if err := r.readMetadata(members{"datasetMetadata": properties["datasetMetadata"]}); err != nil {
		return zone, fmt.Errorf("it %w", err)
	}
	member := "type"
	if given(properties["restriction"]) {
		member = "restriction"
	}
	switch kind := word(properties[member]); {
	case closing[kind] != "":
		var closed Zone
		closed, err = r.readPlan(p)
		zone.Reason, zone.Plan, zone.Schedule = reasonOf(closing[kind], properties), closed.Plan, closed.Schedule
	case kind == "NO_RESTRICTION", kind == "USPACE":
		r.note("It is of type %s, which closes nothing.", kind)
	default:
		err = unreadable(member, properties[member], "PROHIBITED, REQ_AUTHORIZATION, CONDITIONAL, NO_RESTRICTION or USPACE")
	}
	zone.Notes, zone.readAt, zone.from = r.notes, r.now, later(r.now, r.starts)
	return zone, err
}

// closing words the types that close the sky. No node can judge a zone's conditions, so its authority admits those that meet them.
var closing = map[string]string{
	"PROHIBITED": "Prohibited", "REQ_AUTHORIZATION": "Needs authorisation", "REQ_AUTHORISATION": "Needs authorisation", "CONDITIONAL": "Conditional",
}

func (r *reader) readPlan(p parts) (Zone, error) {
	shapes, err := r.readShapes(p)
	if err != nil {
		return Zone{}, err
	}
	periods := itemsOf(p.properties["limitedApplicability"], p.properties["applicability"])
	if len(periods) == 0 {
		periods = r.periodAmong(p.properties)
	}
	return r.repeat(shapes, periods)
}

// repeat repeats each of a zone's shapes for each span of its periods.
func (r *reader) repeat(shapes []geo.Volume, periods []gjson.Result) (zone Zone, err error) {
	r.exactUntil = time.Time{}
	spans, err := r.readSpans(periods, shapes)
	if err != nil {
		return zone, err
	}
	if len(spans) == 0 || !spans[len(spans)-1].end.After(r.now) {
		r.notes = []string{"Its times are over."}
		return zone, nil
	}
	most := min(geo.MaxVolumes/len(shapes), geo.MaxVertices/verticesOf(shapes))
	for len(spans) > most && !spans[0].end.After(r.now.Truncate(oneDay)) {
		spans = spans[1:]
	}
	if len(spans) > most {
		spans[most-1].end = spans[len(spans)-1].end
		spans, r.exactUntil = spans[:most], spans[most-1].start
	}
	if !r.exactUntil.IsZero() {
		zone.Schedule = r.scheduleOf(periods)
		next := map[bool]string{true: "The provider moves that date on by itself.", false: "Its times are too many to keep, so import it again before then."}
		r.note("Its times are exact until %s, and it is closed without a break after that. %s", day(r.exactUntil), next[zone.Schedule != ""])
	}
	if !r.spend(len(spans) * (verticesOf(shapes) + volumeWork*len(shapes))) {
		return zone, errTooMuch
	}
	var volumes []geo.Volume
	for _, s := range spans {
		for _, v := range shapes {
			v.Start, v.End = s.start.UnixMicro(), s.end.Add(time.Microsecond-1).UnixMicro()
			volumes = append(volumes, v)
		}
	}
	zone.Plan, err = geo.NewPlan(volumes)
	return zone, err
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
	add("Reason: ", properties["reason"], properties["reasons"], properties["otherReasonInfo"])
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
