package disk

import (
	"bytes"
	"fmt"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// maxMarkBytes limits the value of a Mark.
const maxMarkBytes = 128

// A mark has two slots, written in turn. Each is a checksum, a count of
// stores, a length and the value.
const (
	slotHeadBytes = 13
	slotBytes     = slotHeadBytes + maxMarkBytes
	markBytes     = 2 * slotBytes
)

var markFormat = checked.Format{Magic: "APMEMARK", Version: versions.Mark}

// Mark is a small value in memory that outlives the process but not the boot.
// A disk that was rolled back does not take the mark with it. One goroutine
// uses it at a time.
type Mark struct {
	memory  []byte // nil where the system has no such memory
	release func() error
	seed    uint32 // of the checksums: the format and the identity
	stores  uint64 // the newest value is in slot stores%2; 0 if there is none
	second  *Mark
}

func newMark(memory []byte, identity string, release func() error) *Mark {
	m := &Mark{memory: memory, release: release, seed: checked.Sum(0, append(markFormat.Header(), identity...))}
	for i := range uint64(2) {
		slot := m.slot(i)
		if checked.Sum(m.seed, slot[4:]) == le.Uint32(slot) && slot[12] <= maxMarkBytes {
			m.stores = max(m.stores, le.Uint64(slot[4:]))
		} else {
			clear(slot) // another identity's value must not outlive this one's use
		}
	}
	return m
}

func (m *Mark) slot(stores uint64) []byte { return m.memory[stores%2*slotBytes:][:slotBytes] }

// Second returns another value in the same memory, which another goroutine may use until m is closed.
func (m *Mark) Second() *Mark {
	if m.second == nil {
		return &Mark{}
	}
	return m.second
}

// Load returns the last value stored since the boot, if there is one.
func (m *Mark) Load() ([]byte, bool) {
	if m.stores == 0 {
		return nil, false
	}
	slot := m.slot(m.stores)
	return bytes.Clone(slot[slotHeadBytes:][:slot[12]]), true
}

// Store replaces the value, with no system call. If the process dies during
// the call, the old value or the new one remains.
func (m *Mark) Store(value []byte) {
	if len(value) > maxMarkBytes {
		panic(fmt.Sprintf("disk: a mark of %d bytes is over the limit of %d", len(value), maxMarkBytes))
	}
	if m.memory == nil {
		return
	}
	m.stores++
	slot := m.slot(m.stores)
	le.PutUint64(slot[4:], m.stores)
	slot[12] = byte(copy(slot[slotHeadBytes:], value))
	le.PutUint32(slot, checked.Sum(m.seed, slot[4:]))
}

// Close leaves the value for the next process. The Mark must not be used again.
func (m *Mark) Close() error {
	if m.memory == nil {
		return nil
	}
	m.memory, m.stores, m.second = nil, 0, nil
	return m.release()
}
