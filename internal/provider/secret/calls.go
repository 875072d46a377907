package secret

import (
	"encoding/binary"
	"strings"

	"github.com/airpact/airpact/internal/rules/index"
)

// RequestFollows parts the name that a client gave its call from what the request asks for. No header or query can hold it.
const RequestFollows = "\x01request"

// CoversRequest reports whether a call's text has RequestFollows, so that no other request may use its client's name.
func CoversRequest(call string) bool { return strings.Contains(call, RequestFollows) }

// CallName is the name in the logs of a client's call. It is never 0.
// Calls that differ only after RequestFollows have the same index.CallStem.
func (s *Secret) CallName(call string) uint64 {
	hash := func(text string) uint64 {
		sum := s.sum(useCall, func(b []byte) []byte { return append(b, text...) })
		return binary.BigEndian.Uint64(sum[:]) | 1
	}
	whole := hash(call)
	if given, _, covers := strings.Cut(call, RequestFollows); covers {
		return whole - index.CallStem(whole) + index.CallStem(hash(given))
	}
	return whole
}
