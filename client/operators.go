package client

// Limits bound what one operator may take. In an answer, 0 means no limit. In a
// request, 0 leaves that limit at its default.
type Limits struct {
	// HeldKm2Hours limits area times duration, summed over its live flights.
	HeldKm2Hours int `json:"held_km2_hours,omitempty"`
	// VolumeKm2 limits the area of any one volume of a flight.
	VolumeKm2 int `json:"volume_km2,omitempty"`
	// Flights limits its live flights.
	Flights       int `json:"flights,omitempty"`
	Subscriptions int `json:"subscriptions,omitempty"`
	// Streams and RequestsPerSecond are counted at each node.
	Streams           int `json:"streams,omitempty"`
	RequestsPerSecond int `json:"requests_per_second,omitempty"`
}
