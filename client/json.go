package client

// This file reads and writes JSON. Callers of Do bring their own types, so both ways
// follow the rules of encoding/json.

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// The two exceptions leave a caller's text as it is, and read an answer in one pass instead of two.
var jsonRules = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsonv1.ReportErrorsWithLegacySemantics(false))

func encodeJSON(value any) ([]byte, error) { return json.Marshal(value, jsonRules) }

func decodeJSON(text []byte, into any) error { return json.Unmarshal(text, into, jsonRules) }
