package passes

// This file gives out passes, and checks those that are shown.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

// Checker is safe for concurrent use.
type Checker struct {
	id      string
	key     ed25519.PrivateKey
	secret  *secret.Secret
	index   *index.Index
	logs    *logs.Pair
	flights *lookup.Finder
}

// NewChecker returns the Checker of a node, given its provider's id and its own key.
func NewChecker(id string, key ed25519.PrivateKey, s *secret.Secret, x *index.Index, pair *logs.Pair, flights *lookup.Finder) *Checker {
	return &Checker{id, key, s, x, pair, flights}
}

// For returns the pass of one of the provider's flights, as its operator is given it.
func (c *Checker) For(e *index.Entry) string {
	if e.State.Flying() && e.PassHash == (index.PassHash{}) {
		return base64.RawURLEncoding.EncodeToString(c.signPass(e.ID))
	}
	return base64.RawURLEncoding.EncodeToString(withSigningFormat(c.index, e, Make(c.secret, e.ID, e.Seal)))
}

// Admit returns the flight that a pass is for, freshly. Only its owner can
// check the pass of a flight that was never activated, so there the end secret,
// if the caller has given one, will do.
func (c *Checker) Admit(ctx context.Context, id index.ID, text string, secret index.Secret) (*index.Entry, error) {
	shown := Read(text)
	if shown.Signed == nil && (len(shown.Pass) < passBytes || index.ID(shown.Pass[1:]) != id) {
		return nil, ErrBad
	}
	err := c.logs.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	e := c.index.Get(id)
	if e == nil && secret != (index.Secret{}) { // An end may be repeated for as long as its owner keeps the flight.
		if e, err = c.flights.Archived(ctx, id); err != nil {
			return nil, err
		}
		e = cmp.Or(e, c.index.EndedBySecret(id)) // A rival has no archive of it.
	}
	switch {
	case e == nil:
		return nil, fail.FlightOver()
	case shown.Signed != nil && !c.index.TakesSignedReports():
	case shown.IsOf(e), e.Seal == 0 && c.passSigner(id, shown.Pass) == e.Owner:
		return e, nil
	case e.PassHash != index.PassHash{}:
	case secret.Hash() == e.EndHash, e.Owner == c.id && shown.Key() == index.KeyOfPass(Make(c.secret, id, e.Seal)):
		return e, nil
	}
	return nil, ErrBad
}

func (c *Checker) passMessage(id index.ID) []byte {
	return append([]byte("airpact pass 1\n"+c.index.Charter().Pool+"\n"), id[:]...)
}

func (c *Checker) signPass(id index.ID) []byte {
	return slices.Concat([]byte{signedPassFormat}, id[:], c.key[ed25519.SeedSize:][:passSignedAt-passKeyAt], ed25519.Sign(c.key, c.passMessage(id)))
}

// passSigner returns the provider whose node signed this pass for this reservation, or "".
func (c *Checker) passSigner(id index.ID, pass []byte) string {
	if len(pass) != signedPassBytes || pass[0] != signedPassFormat {
		return ""
	}
	for _, member := range c.index.Charter().Providers {
		for _, node := range member.Nodes {
			if bytes.HasPrefix(node.Key, pass[passKeyAt:passSignedAt]) && ed25519.Verify(node.Key, c.passMessage(id), pass[passSignedAt:]) {
				return member.ID
			}
		}
	}
	return ""
}

// ErrBad refuses a pass.
var ErrBad = fail.New(http.StatusUnauthorized, "unauthorized", "this is no pass for this reservation, its flight was never activated, or a revocation has replaced it")

// Holder is what a node can tell at once of the sender of a pass.
type Holder struct {
	// Owner is the provider of the pass's flight, or "" if the pass is not known to be any flight's.
	Owner string
	// IsReplaced says that a revocation has replaced the pass, so that a thief may have it.
	IsReplaced bool
}

// HolderOf looks at the local index. A drone whose flight has been cancelled under it still holds its pass.
func (c *Checker) HolderOf(id index.ID, text string) Holder {
	e := c.index.Get(id)
	if e == nil || e.State.Closed() {
		e = cmp.Or(c.index.Trail(id), e)
	}
	switch {
	case e == nil:
	case Read(text).IsOf(e):
		return Holder{Owner: e.Owner}
	case e.HasReplaced(Read(text).Key()):
		return Holder{e.Owner, true}
	}
	return Holder{}
}
