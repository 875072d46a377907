package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Encode marshals a generated message, which cannot fail.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// State returns the ledger's own part of a snapshot.
func (l *Ledger) State() *wire.Ledger {
	encode := func(set []Seat) (out []*wire.Seat) {
		for _, s := range set {
			out = append(out, &wire.Seat{Party: s.Party, Node: s.Node, Member: s.Member, Nonce: s.Nonce})
		}
		return out
	}
	w := &wire.Ledger{Seats: encode(l.seats.Current), Outgoing: encode(l.seats.Outgoing), SeatsAt: l.seats.At}
	w.Chains, w.Terms = slices.Clone(l.recent.kept()), l.terms[len(l.terms)-l.signedTerms:].Wire()
	for _, node := range slices.Sorted(maps.Keys(l.sessions)) {
		w.Sessions = append(w.Sessions, &wire.Session{Node: node, Seq: l.sessions[node]})
	}
	w.Holdings = l.sortedHoldings()
	return w
}

func hashState(w *wire.Ledger) []byte {
	sum := sha256.Sum256(Encode(w))
	return sum[:]
}

func (l *Ledger) statement() *wire.Certificate {
	machine := l.machine.Hash()
	return &wire.Certificate{Point: l.applied.Wire(), MachineHash: machine[:], LedgerHash: hashState(l.State())}
}

// ErrSnapshotFormat means that a snapshot is from a later release.
var ErrSnapshotFormat = errors.New("the snapshot has a newer format; upgrade this node")

// Restore replaces the state with a snapshot's, if its content matches its
// certificate. Whether to believe the certificate is the caller's decision.
func (l *Ledger) Restore(head *wire.Snapshot, body io.Reader) error {
	if versions.Pool(head.GetVersion()) > versions.Newest {
		return ErrSnapshotFormat
	}
	cert, state := head.GetCertificate(), head.GetLedger()
	if len(state.GetSeats()) == 0 || len(cert.GetMachineHash()) != sha256.Size || !bytes.Equal(hashState(state), cert.GetLedgerHash()) {
		return errors.New("the snapshot's seats and sessions do not match its certificate")
	}
	if err := l.machine.Restore(body, [32]byte(cert.MachineHash)); err != nil {
		return fmt.Errorf("restore the snapshot: %w", err)
	}
	decode := func(set []*wire.Seat) (out []Seat) {
		for _, s := range set {
			out = append(out, Seat{Party: s.GetParty(), Node: s.GetNode(), Member: s.GetMember(), Nonce: s.GetNonce()})
		}
		return out
	}
	l.applied, l.recent, l.heirs = PointOf(cert.Point), slices.Clone(state.Chains), nil
	l.terms, l.signedTerms = termsOf(head), len(state.Terms)
	l.setSeats(&Seats{Current: decode(state.Seats), Outgoing: decode(state.Outgoing), At: state.SeatsAt})
	l.sessionsMu.Lock()
	clear(l.sessions)
	for _, s := range state.Sessions {
		l.sessions[s.GetNode()] = s.GetSeq()
	}
	l.sessionsMu.Unlock()
	l.restoreHoldings(state.Holdings)
	l.updateRoster()
	if len(l.former) > 0 {
		l.unsure = unsureCheckpoints
	}
	return nil
}
