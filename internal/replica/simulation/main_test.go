package simulation

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // A world keeps little memory, and makes much garbage.
	m.Run()
}
