package pool

import (
	"errors"
	"time"
)

// DefaultRoundTrip is the round trip that a local pool's charter expects.
const DefaultRoundTrip = 30 * time.Millisecond

// ErrNoPool says that a folder holds no pool.
var ErrNoPool = errors.New("no pool is there")

// Options describe a new pool. Only Dir is required.
type Options struct {
	Dir string
	// Port is the first port. Zero picks a free range.
	Port int
	// Nodes is the number for each provider; by default 3.
	Nodes int
	// Regions are the providers; by default Larkmoor's.
	Regions []Region
	// RoundTrip is the charter's; by default DefaultRoundTrip.
	RoundTrip time.Duration
	// Hosts are the machines that the nodes go to, in turn; by default loopback.
	Hosts []string
}

// Create lays out a new pool, and starts nothing.
func Create(Options) (*Pool, error) { return nil, errors.ErrUnsupported }

// Open reads the pool in a folder, and starts nothing.
func Open(string) (*Pool, error) { return nil, ErrNoPool }
