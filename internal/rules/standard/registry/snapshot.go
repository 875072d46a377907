package registry

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// A snapshot is the index's own if there has never been a record. Otherwise it is:
//
//	magic, format u8, the index's hash
//	each record after its length u16: statuses, subscriptions, references, tombstones, strays; then a length of 0
//	1 and the tally, or 0
//	the index's snapshot
//
// No snapshot of the index starts with magic, which would be a length past its limit.
const (
	magic          = "\xff\xff\xff\xffF3548"
	snapshotFormat = versions.StandardRecords
	maxRecords     = 1 << 25
)

var errEncoding = errors.New("the standard's part is damaged or of a newer format")

// Hash implements replica.Machine. Its cost does not grow with the number of records.
func (m *Machine) Hash() [32]byte { return m.state.Load().hash(m.index.Hash()) }

func (s *state) hash(ofIndex [32]byte) [32]byte {
	if !s.used {
		return ofIndex
	}
	var counts [32]byte
	if s.tally != nil {
		counts = s.tally.Hash()
	}
	records := s.sum.Sum()
	return sha256.Sum256(bytes.Join([][]byte{[]byte(magic), {snapshotFormat}, ofIndex[:], records[:], counts[:]}, nil))
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() (write func(io.Writer) error, release func()) {
	s := m.state.Load()
	writeIndex, release := m.index.Snapshot()
	if !s.used {
		return writeIndex, release
	}
	ofIndex := m.index.Hash()
	statuses, subscriptions, references := s.statuses.frozen(s), s.subscriptions.frozen(s), s.references.frozen(s)
	tombstones, strays := s.tombstones.frozen(s), s.strays.frozen(s)
	hasTally, writeTally := byte(0), func(io.Writer) error { return nil }
	if s.tally != nil {
		hasTally, writeTally = 1, s.tally.Snapshot()
	}
	return func(w io.Writer) error {
		out := bufio.NewWriterSize(w, 64<<10)
		_, _ = out.Write(append(append([]byte(magic), snapshotFormat), ofIndex[:]...)) // Flush reports any error.
		statuses.write(out)
		subscriptions.write(out)
		references.write(out)
		tombstones.write(out)
		strays.write(out)
		_, _ = out.Write([]byte{0, 0, hasTally})
		if err := errors.Join(writeTally(out), out.Flush()); err != nil {
			return err
		}
		return writeIndex(w)
	}, release
}

func (t table[T]) write(out *bufio.Writer) {
	t.Scan(func(r row[T]) bool {
		data, _ := r.value.record().MarshalVT() // A generated message always encodes.
		_, err := out.Write(append(le.AppendUint16(out.AvailableBuffer(), uint16(len(data))), data...))
		return err == nil
	})
}

// Restore implements replica.Machine. The snapshot may come from a rival: on any
// error the state stays as it was.
func (m *Machine) Restore(r io.Reader, want [32]byte) error {
	in, s, ofIndex := bufio.NewReader(r), newState(), want
	if start, _ := in.Peek(len(magic)); string(start) == magic { // The index reports one that is too short.
		var err error
		if ofIndex, err = s.read(in); err != nil {
			return fmt.Errorf("registry: snapshot: %w", err)
		}
		if s.hash(ofIndex) != want {
			return index.ErrWrongHash
		}
	}
	defer m.trail.begin().applied.Done()
	skipped := m.beforeSkipping()
	if err := m.index.Restore(in, ofIndex); err != nil {
		return err
	}
	s.load(m.index)
	m.interrupt()
	m.state.Store(s)
	skipped()
	return nil
}

// read takes in as much as can be hashed, and returns the hash that the index should have.
func (s *state) read(in *bufio.Reader) (ofIndex [32]byte, err error) {
	var head struct {
		Magic   [len(magic)]byte
		Format  byte
		OfIndex [32]byte
	}
	if err := binary.Read(in, le, &head); err != nil || head.Format != snapshotFormat {
		return ofIndex, errors.Join(errEncoding, err)
	}
	s.used = true
	for more, n := true, 0; more; n++ {
		more, err = s.readRecord(in)
		if err != nil || n > maxRecords {
			return ofIndex, errors.Join(errEncoding, err)
		}
	}
	hasTally, err := in.ReadByte()
	if hasTally == 1 {
		s.tally, err = tally.Read(in)
	}
	return head.OfIndex, err
}

func (s *state) readRecord(in io.Reader) (more bool, err error) {
	var size uint16
	if err := binary.Read(in, le, &size); err != nil || size == 0 {
		return false, err
	}
	data, record := make([]byte, size), new(wire.Record)
	if _, err := io.ReadFull(in, data); err != nil {
		return false, err
	}
	if record.UnmarshalVT(data) != nil || len(record.Id) != len(index.ID{}) {
		return false, errEncoding
	}
	switch id, r := index.ID(record.Id), record.GetReference(); {
	case record.GetStatus() != nil:
		s.statuses.put(s, StatusID(record.GetStatus().Uss), &Status{record.GetStatus()})
	case record.GetSubscription() != nil:
		s.subscriptions.put(s, id, &Subscription{id, record.GetSubscription()})
	case len(r.GetSubscription()) == len(id):
		s.references.put(s, id, &Reference{
			Entry: &index.Entry{ID: id}, Manager: r.Manager, URL: r.Url, Suffix: r.OvnSuffix, spentSuffix: r.SpentSuffix, Revision: r.Version,
			Subscription: index.ID(r.Subscription), cleared: r.Cleared,
		})
	case r.GetSpentSuffix() != "":
		s.bury(id, &tombstone{id, r.SpentSuffix})
	case r.GetVersion() != 0:
		s.strays.put(s, id, &stray{Reference: &Reference{Entry: &index.Entry{ID: id}, Revision: r.Version}, versioned: r.VersionedOvn})
	default:
		return false, errEncoding
	}
	return true, nil
}

// load derives everything from records and an index that the hash has vouched for.
func (s *state) load(x *index.Index) {
	s.references.Scan(func(r row[*Reference]) bool {
		r.value.Entry = x.Whole(x.Get(r.id))
		_ = r.value.setPlan(r.value.Plan) // It succeeded when the reference was filed.
		s.place(r.value)
		return true
	})
	s.strays.Scan(func(r row[*stray]) bool {
		*r.value = *newStray(x, x.Get(r.id), r.value.Revision, r.value.versioned)
		return true
	})
	s.subscriptions.Scan(func(r row[*Subscription]) bool {
		s.countSubscription(r.value, +1)
		s.schedule(r.value)
		return true
	})
	s.statuses.Scan(func(r row[*Status]) bool {
		s.reported[r.value.Provider]++
		return true
	})
}
