package client

// This file lets another process repeat a call, as the command line's user does.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
)

// A name holds a digest of the call's method and path, one of what it asked for, its CallHeader, and its RepeatsHeader if it had one.
// It ends in "c" if its client was sending plans in the compact form, since a node knows a repeat by its bytes.
var nameForm = regexp.MustCompile(`^([0-9a-f]{8})([0-9a-f]{8})-([A-Z2-7]+)-([0-9]*)(c?)$`)

var errOtherRequest = errors.New("it differs from the call that it is to repeat, so it was not sent; read what stands, and make a new call")

type namesKey struct{}

type namedCall struct {
	content, call, first string
	packs                bool
}

// CallNames returns the name of each call whose outcome err leaves unknown, for Repeating.
func CallNames(err error) (names []string) {
	switch cause := err.(type) { //nolint:errorlint // It walks the whole tree.
	case *unsettled:
		if t := cause.tries; t != nil && t.call != "" {
			name := t.target() + t.content() + "-" + t.call + "-" + t.first
			if t.began.packs {
				name += "c"
			}
			return []string{name}
		}
	case interface{ Unwrap() error }:
		return CallNames(cause.Unwrap())
	case interface{ Unwrap() []error }:
		for _, each := range cause.Unwrap() {
			names = append(names, CallNames(each)...)
		}
	}
	return names
}

// Repeating is SameCall for a process that has only the names from CallNames. In its context, a write with the
// method and path of a named call is a repeat of that call, so it must have the same arguments. One with others is not sent.
func Repeating(ctx context.Context, names ...string) (context.Context, error) {
	named := map[string]namedCall{}
	for _, name := range names {
		parts := nameForm.FindStringSubmatch(name)
		if parts == nil {
			return nil, fmt.Errorf("%q is not the name of a call", name)
		}
		named[parts[1]] = namedCall{content: parts[2], call: parts[3], first: parts[4], packs: parts[5] != ""}
	}
	return context.WithValue(ctx, namesKey{}, named), nil
}

func (t *tries) target() string {
	digest := sha256.Sum256([]byte(t.of[0] + " " + t.of[1]))
	return fmt.Sprintf("%x", digest[:4])
}

// content is a digest of what a write asks for, whatever its moment. Before pool version 7 a node gives any repeat the first
// call's answer, and the caller would take that for the clearance of another plan. Reports are told apart by their times.
func (t *tries) content() string {
	var body []byte
	if !strings.Contains(t.of[1], "/positions") || t.of[0] == http.MethodPut {
		body, _ = (&Request{Body: t.asked}).encode(moment{}) // A body that cannot be encoded is never sent.
	}
	digest := sha256.Sum256(body)
	return fmt.Sprintf("%x", digest[:4])
}

// adoptName makes a new call the repeat of one that Repeating has named, if there is one.
func (t *tries) adoptName(ctx context.Context) error {
	named, _ := ctx.Value(namesKey{}).(map[string]namedCall)
	if len(named) == 0 {
		return nil
	}
	earlier, ok := named[t.target()]
	switch {
	case !ok:
		return nil
	case earlier.content != t.content():
		return errOtherRequest
	}
	t.call, t.first, t.began.packs, t.unknown = earlier.call, earlier.first, earlier.packs, true
	return nil
}
