package api

// This file reads JSON strictly. Every error names the field at fault and says what it should be.

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/rules/geo"
)

const aTime = `an RFC 3339 time with its offset, such as "2027-03-01T17:00:00Z"`

var strict = json.RejectUnknownMembers(true)

// decodeJSON refuses unknown, repeated and mistyped fields, by name.
func decodeJSON(body []byte, into any) error {
	err := json.Unmarshal(body, into, strict)
	if err == nil {
		return nil
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return invalid(fieldName(syntax.JSONPointer), "is given twice")
		}
		return invalid(fieldName(syntax.JSONPointer), fmt.Sprintf("is not valid JSON at byte %d: %v", syntax.ByteOffset, syntax.Err))
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return invalid("body", "is not valid JSON")
	}
	field := fieldName(meaning.JSONPointer)
	if errors.Is(err, json.ErrUnknownName) {
		return invalid(field, "is not a known field; check its spelling against /v1/openapi.yaml")
	}
	if problem, ok := errors.AsType[mustBe](err); ok {
		return invalid(field, problem.Error())
	}
	return invalid(field, "must be "+describe(meaning.GoType))
}

// fieldName turns "/volumes/3/polygon" into "volumes[3].polygon".
func fieldName(pointer jsontext.Pointer) string {
	const maxBytes = 200
	var name strings.Builder
	for step := range pointer.Tokens() {
		if _, err := strconv.Atoi(step); err == nil {
			name.WriteString("[" + step + "]")
		} else {
			name.WriteString("." + step)
		}
	}
	if name.Len() == 0 {
		return "body"
	}
	return strings.ToValidUTF8(strings.TrimPrefix(name.String()[:min(name.Len(), maxBytes)], "."), "")
}

func describe(t reflect.Type) string {
	if t == nil {
		return "of another type"
	}
	if t == reflect.TypeFor[time.Time]() {
		return aTime
	}
	switch t.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Slice, reflect.Array:
		return "a list"
	case reflect.Struct, reflect.Map:
		return "an object"
	default:
		return "a number"
	}
}

// mustBe says what a value should have been.
type mustBe string

func (m mustBe) Error() string { return "must be " + string(m) }

// number is a float that knows whether it was given. Null counts as not given, never as zero.
type number struct {
	value float64
	given bool
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (n *number) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	text, err := in.ReadValue()
	if err != nil || text.Kind() == 'n' {
		return err
	}
	n.value, err = strconv.ParseFloat(string(text), 64)
	if err != nil {
		return mustBe("a number")
	}
	n.given = true
	return nil
}

func (n number) or(otherwise float64) float64 {
	if n.given {
		return n.value
	}
	return otherwise
}

// whole returns the number as an integer from 0 up. Not given is 0.
func (n number) whole(field string) (int, error) {
	if n.value != math.Trunc(n.value) || n.value < 0 || n.value > math.MaxInt32 {
		return 0, invalid(field, "must be a whole number from 0 up")
	}
	return int(n.value), nil
}

// seconds returns the number as a duration from 0 to most. Not given is 0.
func (n number) seconds(field string, most time.Duration) (time.Duration, error) {
	if n.value < 0 || n.value > most.Seconds() {
		return 0, invalid(field, fmt.Sprintf("must be from 0 to %.0f seconds", most.Seconds()))
	}
	return time.Duration(math.Round(n.value*1e6)) * time.Microsecond, nil
}

// instant is an RFC 3339 time in Unix microseconds that knows whether it was given.
type instant struct {
	us    int64
	given bool
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (t *instant) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	text, err := in.ReadValue()
	if err != nil || text.Kind() == 'n' {
		return err
	}
	var parsed time.Time
	// Some encoders escape the "+" of an offset, which only the slower way reads.
	if parsed.UnmarshalJSON(text) != nil {
		var escaped time.Time // Only this one goes on the heap.
		if json.Unmarshal(text, &escaped) != nil {
			return mustBe(aTime)
		}
		parsed = escaped
	}
	return t.set(parsed)
}

func (t *instant) set(parsed time.Time) error {
	if year := parsed.UTC().Year(); year < 1 || year > 9999 {
		return mustBe("in the years 1 to 9999")
	}
	*t = instant{parsed.UnixMicro(), true}
	return nil
}

func (t instant) or(otherwise int64) int64 {
	if t.given {
		return t.us
	}
	return otherwise
}

// point is exactly [lng, lat].
type point geo.LngLat

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (p *point) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	text, err := in.ReadValue()
	if err != nil {
		return err
	}
	if text.Kind() == '[' {
		// The text is valid JSON, so two halves that both parse are two JSON numbers.
		lng, lat, _ := bytes.Cut(text[1:len(text)-1], []byte{','})
		var badLng, badLat error
		p.Lng, badLng = strconv.ParseFloat(string(bytes.TrimSpace(lng)), 64)
		p.Lat, badLat = strconv.ParseFloat(string(bytes.TrimSpace(lat)), 64)
		if badLng == nil && badLat == nil {
			return nil
		}
	}
	return mustBe("two numbers, [lng, lat]")
}
