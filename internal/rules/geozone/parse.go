package geozone

// This file checks a file's JSON before anything is made of it.
//
// A list takes 80 bytes of memory for each item once it is split, though an item may be two bytes of the
// file. So every list and object is first counted in one pass, wherever it stands, and nothing is kept.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxItems is the longest list, and the most vertices that one ring unfolds into. maxMembers is the largest object.
const maxItems, maxMembers = 200_000, 1000

func parse(content []byte) (gjson.Result, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return gjson.Result{}, notJSON(err)
	}
	if err := checkSizes(text); err != nil {
		return gjson.Result{}, err
	}
	return gjson.ParseBytes(text), nil
}

// checkSizes also refuses repeated names, and nesting that is too deep.
func checkSizes(text []byte) error {
	in := jsontext.NewDecoder(bytes.NewBuffer(text))
	for more := true; more; more = in.StackDepth() > 0 {
		if _, err := in.ReadToken(); err != nil {
			return notJSON(err)
		}
		switch kind, tokens := in.StackIndex(in.StackDepth()); {
		case kind == '[' && tokens > maxItems:
			return fmt.Errorf("has a list of over %d items, at %.200s", maxItems, in.StackPointer().Parent())
		case kind == '{' && tokens > 2*maxMembers: // A name counts as a token.
			return fmt.Errorf("has an object of over %d members, at %.200s", maxMembers, in.StackPointer().Parent())
		}
	}
	if _, err := in.ReadToken(); !errors.Is(err, io.EOF) {
		return notJSON(errors.New("text follows its first value"))
	}
	return nil
}

func notJSON(err error) error {
	return fmt.Errorf("is not JSON in UTF-8: %.200s", strings.TrimPrefix(err.Error(), "jsontext: "))
}
