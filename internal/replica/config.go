package replica

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/stalls"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// These types are documented where they are defined.
type (
	// Machine is the replicated state.
	Machine = ledger.Machine
	// Filer is a Machine whose snapshots name the files that it already has.
	Filer = host.Filer
	// Stored is such a snapshot, on this node's own disk.
	Stored = host.Stored
	// Roster lists who may take part.
	Roster = ledger.Roster
	// Party is a group of nodes with one seat.
	Party = ledger.Party
	// Node is one process of a party.
	Node = ledger.Node
	// Class is a command's urgency.
	Class = core.Class
	// Status describes a replica.
	Status = core.Status
	// Peer describes a seat.
	Peer = core.Peer
	// Checkpoint is a cosigned statement of the state.
	Checkpoint = core.Checkpoint
	// Alarm reports misbehaviour or damage.
	Alarm = core.Alarm
)

// The classes of command.
const (
	Ordinary  = core.Ordinary
	Urgent    = core.Urgent
	Reading   = core.Reading
	Meanwhile = core.Meanwhile
)

// The ways in which a command or a barrier can fail.
var (
	ErrNoMajority = core.ErrNoMajority
	ErrOverloaded = core.ErrOverloaded
	ErrUnknown    = core.ErrUnknown
)

// Pending is a submitted command.
type Pending interface {
	// Wait returns what Machine.Apply returned for it on this node, or ErrUnknown.
	Wait(ctx context.Context) (any, error)
}

// Network carries one log's traffic between authenticated nodes.
type Network interface {
	// Post queues a copy of a message and never blocks. It may drop it.
	Post(to string, message []byte)
	// Push sends what was posted to a peer. It never blocks either, but takes longer.
	Push(to string)
	// Listen sets the handlers. onMessage is told whose key the sender proved, and must not keep message.
	Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn))
	// Dial opens a connection of its own, which arrives at the peer's onStream.
	Dial(ctx context.Context, to string) (net.Conn, error)
}

// Config describes one node's part in one log.
type Config struct {
	Group   string // names the pool and the log; every signature covers it
	Node    string
	Key     ed25519.PrivateKey
	Dir     string
	Machine Machine
	// Roster returns the machine's present roster. It is called after each
	// batch, so it returns the same pointer until the roster changes.
	Roster func() *Roster
	// Contacts is the newest roster known from outside the log, if any. A node
	// that is behind uses it to find and check those it catches up from.
	Contacts *Roster
	// Position, if set, reads how far the machine has got, in its own terms, such as the index's
	// cursor. It never falls while entries are applied, and is safe on any goroutine.
	Position func() uint64
	// ChangesRoster, if set, reports whether applying a command could change the roster. With
	// it, seats that have rebooted need not wait for one whose node has left the roster.
	ChangesRoster func(command []byte) bool
	// Removes, if set, returns the parties that a batch would take out of the roster if it were applied next. With
	// it, a bare majority waits for slow seats that must certify their own removal. It must be safe on any goroutine.
	Removes func(commands [][]byte) []string
	// Unlists, if set, returns the nodes that a batch would take out of the roster if it were applied next. With it, a fault in
	// that moment does not leave the rest waiting for those. It needs ChangesRoster, and must be safe on any goroutine.
	Unlists func(commands [][]byte) []string
	// Rekeys, if set, returns the parties whose nodes' keys could change if any of some commands were applied next.
	// With it, a forged claim to a seat costs no party its part in certifying. It needs ChangesRoster, and must be safe on any goroutine.
	Rekeys func(commands [][]byte) []string
	// Blame names a party that an administrator holds to have forked the log. It is then
	// barred from leading, as if the fork had been proved.
	Blame string
	// Zone names the machines that may all fail with this one, or is empty. Rivals spread their seats over zones.
	Zone string
	// Stalls, if set, returns what this process has lost to stalls. A node that keeps stalling hands its roles to steadier ones.
	Stalls func() stalls.Reading
	// Saved is the newest roster that is stored outside Dir, and so the one that this
	// node's next start will know even if Dir is lost.
	Saved *Roster
	// CertifiedRoster is the newest roster version that this node has seen certified. A log
	// that lacks it has gone back, and the node refuses to serve from it.
	CertifiedRoster uint64
	// ForfeitedAt is the last Status.ForfeitedAt, as stored outside Dir. A rival may deny it to a node that has lost Dir.
	ForfeitedAt uint64
	Network     Network
	// Trusted says that all parties belong to one owner, so nothing is signed.
	Trusted bool
	// Witness, if set, lets a trusted log recover from reboots while one of its nodes is silent.
	Witness *Witness
	// TrustDisk is an administrator's word that this disk has lost nothing, so that the node
	// may vote again without hearing from every other. It holds for one start, and at a disk
	// that is known to lack entries only with AcceptLoss.
	TrustDisk bool
	// AcceptLoss is an administrator's word to drop damaged records that no peer has, even if they were
	// committed, to void an entry that panics, even if it may have been applied, and to resume although
	// a majority of seats have lost entries. It holds for one start.
	AcceptLoss bool
	// BeforeLoss, if set, is called before the replica acts on AcceptLoss, which it does not if that fails.
	BeforeLoss func() error
	// NewestAt, if set, returns the last pool version that a peer says it runs, or zero if it has yet to say.
	NewestAt func(peer string) versions.Pool
	// OneProgram, if set, reports whether all peers are known to run this node's program. Until
	// then a node whose state differs from theirs keeps its data, and does not rebuild.
	OneProgram func() bool
	// ReadFiles says that a Filer has failed, so its snapshot's files must be checked before they are used.
	ReadFiles bool
	Logger    *slog.Logger
	// FS holds Dir, and defaults to the operating system's.
	FS vfs.FS
	// OnSync, if set, is told how long each sync of the disk took.
	OnSync func(took time.Duration)
}
