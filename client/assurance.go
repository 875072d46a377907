package client

// The tiers of assurance.
const (
	// Certified means that so many providers hold it that no one of them can undo it.
	Certified = "certified"
	// Majority means that only a bare majority holds it so far. If a dishonest
	// provider among them undoes it, the flight gets a flag with the reason FlagUndone.
	Majority = "majority"
)

// FlagUndone is the reason of the flag on a flight of which the pool has undone an answer.
const FlagUndone = "undone"

// AssuranceOf names a tier.
func AssuranceOf(certified bool) string {
	if certified {
		return Certified
	}
	return Majority
}

// WithCertified returns a client whose filings, changes, activations, raw commits and writes to a restriction
// succeed only once they are certified. While the pool cannot certify, they fail with the code
// "not_certified". It shares c's connections.
//
// It gains that one lying provider cannot undo the answer. It is not the default because nothing
// is then cleared while two providers are down. Use it for a flight that can wait. Its cost in
// speed was not measured apart. See journal/fourth-vote.md.
func (c *Client) WithCertified() *Client {
	other := *c
	other.demand = "?assurance=" + Certified
	return &other
}
