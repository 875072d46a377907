package client

// This file signs with a flight's pass, so that no rival is shown it. docs/reference/flights.md gives the format.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// The first byte of a pass, and of what is shown in its place.
const (
	bearerPassFormat, signingPassFormat = 2, 3
	signedFormat, signedSurfaceFormat   = 4, 5

	passBytes, passIDEnd = 49, 17

	// unknownHeightM is the altitude of a drone that does not know it.
	unknownHeightM = -1000
)

// standIn returns the bearer token that stands in for a pass in a call. at is the call's report, which is dated, or nil.
// Only the flight's home says whether its pool takes signatures. A pass that is not marked so must be shown.
func standIn(pass string, at *Position) string {
	raw, err := base64.RawURLEncoding.DecodeString(pass)
	if err != nil || len(raw) != passBytes || raw[0] != signingPassFormat {
		return pass
	}
	seed := sha256.Sum256(slices.Concat([]byte("airpact pass key 1\n"), []byte{bearerPassFormat}, raw[1:]))
	key := ed25519.NewKeyFromSeed(seed[:])
	token := slices.Concat([]byte{signedFormat}, key[ed25519.SeedSize:])
	if at == nil {
		token = append(token, ed25519.Sign(key, fmt.Appendf(nil, "airpact holder 1 %x", raw[1:passIDEnd]))...)
	} else {
		for _, gridM := range []int{100, 10} {
			token = append(token, ed25519.Sign(key, at.signedText(raw[1:passIDEnd], gridM))...)
		}
		if !at.isAboveEllipsoid() {
			token[0] = signedSurfaceFormat
			token = append(token, at.signedHeight()...)
		}
	}
	return base64.RawURLEncoding.EncodeToString(token)
}

func (p *Position) isAboveEllipsoid() bool {
	return p.Datum == nil || p.Above == "" || p.Above == AboveEllipsoid
}

// signedHeight converts the height as far as a sender can. It lacks the built-in sea level and the provider's tiles.
func (p *Position) signedHeight() string {
	text := func(base string, m float64) string { return base + strconv.Itoa(10*int(math.Round(m/10))) }
	middle := func(ground []float64) float64 { return (ground[0] + ground[1]) / 2 }
	aboveSeaM := p.AltitudeM
	switch {
	case p.isAboveEllipsoid():
		return text("", p.AltitudeM)
	case p.AltitudeM == unknownHeightM:
		return "-"
	case p.Above == AboveSeaLevel:
	case p.Above == AboveTakeoff && p.TakeoffElevationM != nil:
		aboveSeaM += *p.TakeoffElevationM
	case p.Above == AboveGround && len(p.GroundM) == 2:
		return text("e", p.AltitudeM+middle(p.GroundM))
	case p.Above == AboveGround && len(p.GroundElevationM) == 2:
		aboveSeaM += middle(p.GroundElevationM)
	default:
		return "-"
	}
	if p.GeoidM != nil {
		return text("e", aboveSeaM+*p.GeoidM)
	}
	return text("s", aboveSeaM)
}

func (p *Position) signedText(reservation []byte, gridM int) []byte {
	status, accuracyM := p.Status, 0
	if status == "" {
		status = StatusAirborne
	}
	if p.AccuracyM != nil {
		accuracyM = int(math.Ceil(*p.AccuracyM))
	}
	steps := func(degrees float64) int { return gridM / 10 * int(math.Round(degrees*float64(100_000/gridM))) }
	return fmt.Appendf(nil, "airpact report 1 %x %d %s %d %d %d %d %d %s",
		reservation, p.Time.UnixMicro(), status, p.Source, accuracyM, gridM, steps(p.Point[0]), steps(p.Point[1]), p.signedHeight())
}
