//go:build !linux

package disk

// OpenMark returns a mark whose Load always reports none: only Linux has the
// memory that a Mark needs.
func OpenMark(_, _ string) (*Mark, error) { return &Mark{}, nil }

// PeekMark returns an empty mark.
func PeekMark(_, _ string) *Mark { return &Mark{} }

// RemoveMark has nothing to remove.
func RemoveMark(string) error { return nil }

// CopyMark does nothing.
func CopyMark(_, _ string) error { return nil }
