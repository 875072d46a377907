package api

// This file lets one header, Idempotency-Key, stand for a write's basis, its call's name and its first basis.
//
// A random key cannot say how old a try is. Say that a proxy holds up a filing, and its client gives up and
// cancels the flight. The filing then arrives with a key that no node has seen, just as a new call would.
// So a try with a key of the client's own making never lands. Its 425 gives the key back with a basis in it,
// and only a client that still waits can send that. See journal/idempotency-key.md.
//
// A client asks for this with keyPrefix. Any other key only names its call, since many libraries and gateways add
// one by themselves and would never send the node's.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/attempts"
)

const (
	keyPrefix   = "airpact:"
	maxKeyBytes = 255
)

var datedKey = regexp.MustCompile("^" + keyPrefix + `([0-9]{1,19}):([0-9]{1,19}):(.+)$`)

// callKey is what a write says of its call, in one header or in three.
type callKey struct {
	// name is the client's random text, or "".
	name string
	// basis is this try's. No try with a basis below first can have taken effect, and none at all if first is 0.
	basis, first attempts.Basis
}

var errDoubtfulKey = invalid(client.KeyHeader, "begins with two numbers, as those do that an earlier release dated. This try has changed nothing. "+
	"If it repeats a call from before the upgrade, read what stands; otherwise begin the key's text with a letter")

// isOfLog reports whether a basis is known to be one of this log's.
type isOfLog func(attempts.Basis) bool

func parseKey(text string, version versions.Pool, known isOfLog) (callKey, error) {
	key := callKey{name: strings.TrimPrefix(text, keyPrefix)}
	if parts := datedKey.FindStringSubmatch(text); parts != nil {
		first, _ := strconv.ParseUint(parts[1], 10, 64) // Any 19 digits fit.
		basis, _ := strconv.ParseUint(parts[2], 10, 64)
		dated := callKey{name: parts[3], basis: attempts.Basis(basis), first: attempts.Basis(first)}
		// A client's own text may be CUSTOMER:ORDER:RANDOM. Taken for dates, its numbers would make a new call
		// look forgotten for ever. So a node pads its numbers. But one of version 4 did not, and its key
		// would apply twice if it were taken for a new text.
		switch {
		case text == dated.String(), version < 5, dated.basis != 0 && known(dated.basis):
			key = dated
		case max(dated.first, dated.basis).Seq() > 0:
			return key, errDoubtfulKey
		}
	}
	if key.name == "" || len(key.name) > maxKeyBytes {
		return key, invalid(client.KeyHeader, fmt.Sprintf("must be %q and a random text of 1 to %d bytes, or the value from an earlier answer", keyPrefix, maxKeyBytes))
	}
	return key, nil
}

// String returns the key as a node gives it.
func (k callKey) String() string {
	return fmt.Sprintf("%s%019d:%019d:%s", keyPrefix, k.first, k.basis, k.name)
}

// renewed returns the key for the call's next try. A node cannot tell whether a try with
// this key has gone unanswered, so each try counts as a repeat of the first that had a basis.
func (k callKey) renewed(newest attempts.Basis) string {
	return callKey{name: k.name, basis: newest, first: cmp.Or(k.first, newest)}.String()
}

// isNamedByKey reports whether a write's Idempotency-Key names its call. One that does not date the write too is passed over
// on a report and with a pass. Reports are ordered by their times, and two that read alike are both meant.
func (c *Call) isNamedByKey() bool {
	switch header := c.Request.Header; {
	case c.isKeyed():
		return true
	case header.Get(client.KeyHeader) == "", c.statesBasis() && header.Get(client.CallHeader) != "":
		return false
	}
	return !c.route.Basisless && c.route.Access != Public && c.route.BookUse != ReportsPosition
}

// coversRequest reports whether a write's Airpact-Call may name no other request. A report's time tells it apart already.
func (c *Call) coversRequest(o *attempts.Origin) bool {
	if o.Call == "" || c.route.Basisless || c.route.BookUse == ReportsPosition {
		return false
	}
	return c.server.config.Index.NamesCoverRequests(cmp.Or(o.Repeats, o.Basis))
}

// tellApart makes a request's body a part of its call's name. A client that uses
// one key for two different requests would otherwise be told that the second was done.
func (c *Call) tellApart(ctx context.Context) {
	attempts.Qualify(ctx, c.Request.URL.RawQuery+"\x00"+c.ifMatch())
	c.onBody = func(body []byte) {
		sum := sha256.Sum256(body)
		attempts.Qualify(ctx, string(sum[:]))
	}
}
