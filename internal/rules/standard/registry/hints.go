package registry

// This file makes the Machine a ledger.Hinter. Its one hint is that a native commit was alone.

import "github.com/airpact/airpact/internal/rules/index"

// Hint implements ledger.Hinter.
func (m *Machine) Hint(result any) bool {
	v, native := result.(*index.Verdict)
	return native && v.Alone()
}

// PrepareHinted implements ledger.Hinter.
func (m *Machine) PrepareHinted(party string, data []byte) any {
	return m.index.PrepareAlone(party, data)
}
