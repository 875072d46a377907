// This file holds what the two JSON formats share: bounds, and errors that name the field.

package mission

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A file is measured against these before anything is built from it. The largest mission fits.
const (
	maxDepth      = 64
	maxContainers = 5 * MaxItems
	maxTokens     = 40 * MaxItems
	maxListLength = 2 * MaxItems
)

func readJSON(text, pick string) (*Mission, error) {
	if err := measureJSON(text); err != nil {
		return nil, err
	}
	var kind struct{ FileType string }
	if err := decode(text, &kind); err != nil {
		return nil, err
	}
	switch {
	case kind.FileType == "":
		return readGeoJSON(text, pick)
	case kind.FileType != "Plan":
		return nil, fmt.Errorf(`has fileType %.40q, not "Plan"`, kind.FileType)
	case pick != "":
		return nil, errNoChoice
	}
	return readPlan(text)
}

func measureJSON(text string) error {
	in := jsontext.NewDecoder(strings.NewReader(text), jsontext.AllowDuplicateNames(true))
	for tokens, containers := 0, 0; ; tokens++ {
		token, err := in.ReadToken()
		if err == io.EOF { //nolint:errorlint // Only a bare EOF is a clean end.
			return nil
		} else if err != nil {
			return explainJSON(text, err)
		}
		if kind := token.Kind(); kind == '{' || kind == '[' {
			containers++
		}
		_, length := in.StackIndex(in.StackDepth())
		if in.StackDepth() > maxDepth {
			return fmt.Errorf("is nested over %d deep", maxDepth)
		} else if length > maxListLength || containers > maxContainers || tokens > maxTokens {
			return fmt.Errorf("holds more than a route of %d waypoints and commands can; keep only the route", MaxItems)
		}
	}
}

func decode(text string, into any) error {
	if err := json.Unmarshal([]byte(text), into, json.MatchCaseInsensitiveNames(true)); err != nil {
		return explainJSON(text, err)
	}
	return nil
}

func explainJSON(text string, err error) error {
	lineAt := func(offset int64) int { return 1 + strings.Count(text[:min(int(offset), len(text))], "\n") }
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("is not valid JSON: line %d: %w", lineAt(syntax.ByteOffset), syntax.Err)
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	if !ok || meaning.GoType == nil {
		return errors.New("is not valid JSON")
	}
	wanted := map[reflect.Kind]string{
		reflect.String: "text in quotes", reflect.Bool: "true or false", reflect.Int: "a whole number, without quotes",
		reflect.Float64: "a number, without quotes", reflect.Slice: "a list", reflect.Struct: "an object",
	}[meaning.GoType.Kind()]
	field := strings.ReplaceAll(strings.TrimPrefix(string(meaning.JSONPointer), "/"), "/", ".")
	return fmt.Errorf("line %d: %.200s must be %s", lineAt(meaning.ByteOffset), field, wanted)
}
