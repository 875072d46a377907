package ledger

import "github.com/airpact/airpact/internal/base/versions"

// Gated is a Machine whose state holds a pool version. Both methods are safe on any goroutine.
type Gated interface {
	// PoolVersion returns the version in force, which marks all that the replica writes and sends.
	PoolVersion() versions.Pool
	// Outdated returns a versions.TooNewError once Apply has met a gate that this program cannot pass.
	Outdated() error
}

// GateOf returns a machine as Gated. One that is not stays in the first version.
func GateOf(m Machine) Gated {
	if gated, ok := m.(Gated); ok {
		return gated
	}
	return ungated{}
}

type ungated struct{}

func (ungated) PoolVersion() versions.Pool { return versions.First }

func (ungated) Outdated() error { return nil }
