package passes

// This file takes the calls of a sender that signs with its pass, and never shows it (index/pass_signed.go).

import (
	"encoding/base64"
	"slices"

	"github.com/airpact/airpact/internal/rules/index"
)

// A client must not ask a rival whether it may sign, since a liar would say no and be shown the pass. So the home provider
// says it: once the pool takes signed reports, it gives each pass with signingPassFormat in place of passFormat. That is the same pass.
//
// What the client then shows is a format, its public key and a signature, or two with a report. After
// signedSurfaceFormat, the text of the signed height follows those.
const signingPassFormat, signedFormat, signedSurfaceFormat = 3, 4, 5

// Shown is what a caller has shown: a pass, or signatures. It is zero if the caller has a credential.
type Shown struct {
	Pass   []byte
	Signed *index.Signatures
}

// Read returns a pass that no flight has if the text is malformed.
func Read(text string) Shown {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) == 0 {
		return Shown{Pass: []byte{}}
	}
	switch raw[0] {
	case signingPassFormat:
		raw[0] = passFormat
	case signedFormat, signedSurfaceFormat:
		g, rest := new(index.Signatures), raw[1:]
		for _, part := range [][]byte{g.Public[:], g.Coarse[:], g.Fine[:]} {
			rest = rest[copy(part, rest):]
		}
		if raw[0] == signedSurfaceFormat {
			g.Height = index.ReadSignedHeight(string(rest))
		}
		return Shown{Signed: g}
	}
	return Shown{Pass: raw}
}

// IsGiven reports whether the caller has shown anything.
func (s Shown) IsGiven() bool { return s.Pass != nil || s.Signed != nil }

// Key returns that of the pass which was shown, or which the signatures claim to be made with.
func (s Shown) Key() index.PassKey {
	if s.Signed != nil {
		return s.Signed.Key()
	}
	return index.KeyOfPass(s.Pass)
}

// IsOf reports whether this is a flight's present pass, or has its key. A key proves nothing until its signatures have been checked.
func (s Shown) IsOf(e *index.Entry) bool {
	if s.Signed != nil {
		return s.Signed.Key() == e.PassKey
	}
	return Hash(s.Pass) == e.PassHash
}

// Prove returns party's proof that it has been shown the pass. Signatures need none.
func (s Shown) Prove(flight index.ID, party string) index.PassProof {
	if s.Signed != nil {
		return index.PassProof{}
	}
	return index.ProvePass(s.Pass, flight, party)
}

// withSigningFormat returns a flight's pass as its operator is given it.
func withSigningFormat(x *index.Index, e *index.Entry, pass []byte) []byte {
	hasNoKey := e.State.Flying() && e.PassKey == index.PassKey{} // An earlier release activated it.
	if hasNoKey || !x.TakesSignedReports() {
		return pass
	}
	return slices.Concat([]byte{signingPassFormat}, pass[1:])
}
