package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// A Statement is the digest of something that a node signs.
type Statement [32]byte

// Notary makes, signs and checks statements for one log.
type Notary struct {
	Group   string
	Node    string
	Key     ed25519.PrivateKey // nil where nothing is signed, as in an audit
	Trusted bool               // every listed node is believed without a signature
	// Signatures stands in for the check of signatures if it is set, as it is in the simulation.
	Signatures Signatures
}

// Signatures checks signatures for several notaries, and is told of each that they make.
type Signatures interface {
	Made(key ed25519.PrivateKey, s Statement, signature []byte)
	Verify(key ed25519.PublicKey, s Statement, signature []byte) bool
}

func (n Notary) statement(kind string, numbers []uint64, fields ...[]byte) (s Statement) {
	head := make([]byte, 0, 256)
	head = append(head, "airpact/1/"+kind+"\x00"...)
	head = binary.AppendUvarint(head, uint64(len(n.Group)))
	head = append(head, n.Group...)
	for _, v := range numbers {
		head = binary.BigEndian.AppendUint64(head, v)
	}
	head = binary.AppendUvarint(head, uint64(len(fields)))
	for _, f := range fields {
		head = binary.AppendUvarint(head, uint64(len(f)))
	}
	h := sha256.New()
	h.Write(head)
	for _, f := range fields {
		h.Write(f)
	}
	h.Sum(s[:0])
	return s
}

// Batch states that a node proposes these commands.
func (n Notary) Batch(b *wire.Batch) Statement {
	if n.Trusted {
		return Statement{}
	}
	kind, numbers := "batch", []uint64{b.Seq, b.Boot}
	if b.Anchor != 0 {
		kind, numbers = "anchored batch", append(numbers, b.Anchor, b.AnchorChain)
	}
	return n.statement(kind, numbers, append([][]byte{[]byte(b.Node)}, b.Commands...)...)
}

// Vote states that a node may lead in a term.
func (n Notary) Vote(term uint64, node string) Statement {
	return n.statement("vote", []uint64{term}, []byte(node))
}

// Claim states that a node wants its party's seat.
func (n Notary) Claim(c *wire.Claim) Statement {
	return n.statement("claim", []uint64{c.Nonce, c.SeatsAt}, []byte(c.Node))
}

// Vacancy states that a node has long heard nothing of a party.
func (n Notary) Vacancy(c *wire.Claim) Statement {
	return n.statement("vacancy", []uint64{c.SeatsAt}, []byte(c.Vacates))
}

// Acknowledgement states that a seat has synced a change of the roster.
func (n Notary) Acknowledgement(a *wire.Acknowledgement) Statement {
	change, held := PointOf(a.GetChange()), PointOf(a.GetHeld())
	return n.statement("acknowledgement", []uint64{change.Term, change.Index, held.Term, held.Index, a.GetSeats()}, change.Chain[:], held.Chain[:])
}

// Sign signs as this node.
func (n Notary) Sign(s Statement) *wire.Signature {
	if n.Trusted {
		return &wire.Signature{Node: n.Node}
	}
	signature := sign(n.Key, s[:])
	if n.Signatures != nil {
		n.Signatures.Made(n.Key, s, signature)
	}
	return &wire.Signature{Node: n.Node, Signature: signature}
}

// Signer returns the party of the node that signed, or "" if it did not.
func (n Notary) Signer(r *Roster, s Statement, node string, signature []byte) string {
	party, key := r.Find(node)
	if party == nil {
		return ""
	}
	if !n.Trusted && (len(key) != ed25519.PublicKeySize || !n.verify(key, s, signature)) {
		return ""
	}
	return party.ID
}

func (n Notary) verify(key ed25519.PublicKey, s Statement, signature []byte) bool {
	if n.Signatures != nil {
		return n.Signatures.Verify(key, s, signature)
	}
	return verify(key, s[:], signature)
}

// Signers returns the distinct parties with a valid signature. It checks no
// more signatures than there are parties.
func (n Notary) Signers(r *Roster, s Statement, signatures []*wire.Signature) []string {
	return distinctSigners(r, signatures, func(sig *wire.Signature) string { return n.Signer(r, s, sig.GetNode(), sig.GetSignature()) })
}

func distinctSigners(r *Roster, signatures []*wire.Signature, signer func(*wire.Signature) string) (parties []string) {
	for _, sig := range signatures[:min(len(signatures), len(r.Parties))] {
		if party := signer(sig); party != "" && !slices.Contains(parties, party) {
			parties = append(parties, party)
		}
	}
	return parties
}
