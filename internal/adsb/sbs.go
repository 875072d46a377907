package adsb

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
)

// The fields of a BaseStation line that matter here.
const (
	sbsAddress, sbsAltitude, sbsSpeed, sbsTrack = 4, 11, 12, 13
	sbsLat, sbsLng, sbsClimb, sbsOnGround       = 14, 15, 16, 21
)

// velocityLife is how long a velocity goes with later positions.
const velocityLife = 15 * time.Second

// SBS joins BaseStation lines into tracks, since an aircraft's position and its velocity come on different lines.
// The zero value is ready, and is safe for concurrent use.
type SBS struct {
	mu         sync.Mutex
	velocities map[string]client.Track
	unsent     map[string]client.Track
}

// Hear takes a line as of the time when it came, since its own is in the receiver's time zone. It passes over any that it cannot use.
func (s *SBS) Hear(line string, now time.Time) {
	fields := strings.Split(strings.TrimSpace(line), ",")
	if len(fields) <= sbsOnGround || fields[0] != "MSG" || fields[sbsOnGround] == "-1" {
		return
	}
	number := func(i int) *float64 {
		value, err := strconv.ParseFloat(strings.TrimSuffix(fields[i], "H"), 64)
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			return nil
		}
		return &value
	}
	t := client.Track{ID: nameOf(fields[sbsAddress]), Time: now, SpeedMS: scaled(number(sbsSpeed), knotMS), TrackDeg: number(sbsTrack), ClimbMS: scaled(number(sbsClimb), footPerMinuteMS)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent == nil {
		s.velocities, s.unsent = map[string]client.Track{}, map[string]client.Track{}
	}
	if t.SpeedMS != nil {
		s.velocities[t.ID] = t
	}
	lng, lat, feet := number(sbsLng), number(sbsLat), number(sbsAltitude)
	if lng == nil || lat == nil || feet == nil {
		return
	}
	t.Point, t.AltitudeM = client.LngLat{*lng, *lat}, *feet*footM
	if !strings.HasSuffix(fields[sbsAltitude], "H") { // With --gnss, a receiver so marks a height above the ellipsoid.
		setPressureAltitude(&t, *feet)
	}
	s.unsent[t.ID] = t
}

// Take returns, by id, the latest track of each aircraft whose position has been heard since the last call.
func (s *SBS) Take(now time.Time) (tracks []client.Track) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.velocities, func(_ string, v client.Track) bool { return now.Sub(v.Time) > velocityLife })
	for _, id := range slices.Sorted(maps.Keys(s.unsent)) {
		t, v := s.unsent[id], s.velocities[id]
		t.SpeedMS, t.TrackDeg, t.ClimbMS = v.SpeedMS, v.TrackDeg, v.ClimbMS
		tracks = append(tracks, t)
	}
	clear(s.unsent)
	return tracks
}
