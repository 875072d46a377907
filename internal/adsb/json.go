package adsb

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/airpact/airpact/client"
)

// maxJSONBytes is far more than one receiver's file.
const maxJSONBytes = 16 << 20

// staleAfter is the age of a file past which no provider would take its tracks. A receiver writes it every second.
const staleAfter = 15 * time.Second

// ReadJSON returns the tracks of the aircraft in an aircraft.json that are in the air, and have a position and a height.
func ReadJSON(r io.Reader, now time.Time) (tracks []client.Track, err error) {
	var file struct {
		Now      float64 `json:"now"`
		Aircraft []struct {
			Hex     string   `json:"hex"`
			Lon     *float64 `json:"lon"`
			Lat     *float64 `json:"lat"`
			SeenPos float64  `json:"seen_pos"`
			AltGeom *float64 `json:"alt_geom"`
			// AltBaro is a number, or "ground".
			AltBaro  any      `json:"alt_baro"`
			GS       *float64 `json:"gs"`
			Track    *float64 `json:"track"`
			GeomRate *float64 `json:"geom_rate"`
			BaroRate *float64 `json:"baro_rate"`
			// These are what older versions call alt_baro, gs and baro_rate.
			Altitude any      `json:"altitude"`
			Speed    *float64 `json:"speed"`
			VertRate *float64 `json:"vert_rate"`
		} `json:"aircraft"`
	}
	if err := json.NewDecoder(io.LimitReader(r, maxJSONBytes)).Decode(&file); err != nil {
		return nil, fmt.Errorf("this is no aircraft.json: %w", err)
	} else if file.Now <= 0 || file.Aircraft == nil {
		return nil, errors.New(`this is no aircraft.json: it lacks "now" or "aircraft"`)
	}
	if age := now.Sub(time.Unix(int64(file.Now), 0)); age > staleAfter {
		return nil, fmt.Errorf("no aircraft is shown, since the aircraft.json is %v old: the receiver has stopped, or its clock is wrong", age.Round(time.Second))
	}
	for _, a := range file.Aircraft {
		if a.AltBaro == nil {
			a.AltBaro = a.Altitude
		}
		feet, hasPressure := a.AltBaro.(float64)
		_, onGround := a.AltBaro.(string)
		switch {
		case a.Lon == nil || a.Lat == nil, onGround:
			continue
		case a.AltGeom == nil && !hasPressure:
			continue
		}
		t := client.Track{
			ID: nameOf(a.Hex), Point: client.LngLat{*a.Lon, *a.Lat}, Time: time.UnixMilli(int64((file.Now - a.SeenPos) * 1000)).UTC(),
			SpeedMS: scaled(cmp.Or(a.GS, a.Speed), knotMS), TrackDeg: a.Track, ClimbMS: scaled(cmp.Or(a.GeomRate, a.BaroRate, a.VertRate), footPerMinuteMS),
		}
		if a.AltGeom != nil {
			t.AltitudeM = *a.AltGeom * footM // It is above the ellipsoid.
		} else {
			setPressureAltitude(&t, feet)
		}
		tracks = append(tracks, t)
	}
	return tracks, nil
}
