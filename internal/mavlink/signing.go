package mavlink

// This file makes and checks MAVLink 2 signatures.

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
)

// Key is the secret with which drones sign their frames.
type Key = frame.V2Key

// ParseKey reads 64 hexadecimal digits. Any other text is a passphrase, whose SHA-256 is the key.
func ParseKey(text string) (*Key, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return nil, errors.New("must hold a passphrase, or a key of 64 hexadecimal digits")
	}
	if raw, err := hex.DecodeString(text); err == nil && len(raw) == len(Key{}) {
		return new(Key(raw)), nil
	}
	return new(Key(sha256.Sum256([]byte(text)))), nil
}

// verifier takes each signed frame once.
//
// The library's own check keeps one newest timestamp for a whole link, so a drone whose
// timestamps run ahead would silence the rest of its fleet. MAVLink keeps one for each stream.
type verifier struct {
	key    *Key
	newest map[stream]uint64
	// latest has the latest timestamp of each system, which Send reads too.
	latest *[256]atomic.Uint64
}

// oldestNewStream is a minute, in timestamps. A stream that begins further back may be a recording.
const oldestNewStream = 6_000_000

type stream struct{ system, component, link byte }

// accepts needs a frame whose message has not been decoded, and that message. With no key it accepts all.
func (v verifier) accepts(f frame.Frame, m message.Message) bool {
	if v.key == nil {
		return true
	}
	signed, ok := f.(*frame.V2Frame)
	if !ok || signed.Signature == nil || subtle.ConstantTimeCompare(signed.GenerateSignature(v.key)[:], signed.Signature[:]) != 1 {
		return false
	}
	from := stream{signed.SystemID, signed.ComponentID, signed.SignatureLinkID}
	stamp, latest := signed.SignatureTimestamp, &v.latest[from.system]
	newest, isKnown := v.newest[from]
	switch {
	case stamp <= newest:
		return false
	case isKnown, isDatedNow(m):
	case stamp+oldestNewStream < max(signingTime(time.Now()), latest.Load()):
		return false
	}
	v.newest[from] = stamp
	latest.Store(max(latest.Load(), stamp))
	return true
}

// isDatedNow reports whether a message shows by itself that it is no recording.
// A timestamp may not: once an ArduPilot is armed, that grows by only ten microseconds a frame.
func isDatedNow(m message.Message) bool {
	date, ok := m.(*common.MessageSystemTime)
	return ok && signingTime(time.UnixMicro(int64(date.TimeUnixUsec)))+oldestNewStream >= signingTime(time.Now())
}

// signingTime counts tens of microseconds since 2015.
func signingTime(now time.Time) uint64 {
	return uint64(max(0, now.Sub(time.Date(2015, 1, 1, 0, 0, 0, 0, time.UTC))/(10*time.Microsecond)))
}
