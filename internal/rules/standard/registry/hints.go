package registry

// This file makes the Machine a ledger.Hinter. Its hints are the index's, about native commits.

import "github.com/airpact/airpact/internal/rules/index"

// Hint implements ledger.Hinter.
func (m *Machine) Hint(result any) uint8 {
	if v, native := result.(*index.Verdict); native {
		return uint8(v.Hint())
	}
	return 0
}

// PrepareHinted implements ledger.Hinter.
func (m *Machine) PrepareHinted(party string, data []byte, hint uint8) any {
	return m.index.PrepareHinted(party, data, index.Hint(hint))
}
