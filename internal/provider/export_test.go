package provider

import "testing"

// MissEveryDeadline makes each of the tracker's searches a slow one, for a test that runs alone.
func MissEveryDeadline(t *testing.T) {
	usual := quickSearch
	quickSearch = 0
	t.Cleanup(func() { quickSearch = usual })
}
