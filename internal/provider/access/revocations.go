package access

// This file keeps the ids of revoked credentials in a node's folder, for two cases in which the book cannot.
//
// A book that is restored or cut short may have a credential that was revoked since. The folder still lists it.
//
// A book that lacks one node takes no write while the pool is away. So a node lists the credential as unwritten, puts
// its id in front of each of the book's messages, and takes a barrier. A sibling lists the id before it reads the
// message. A majority then has it, and every later barrier hears from one of those before a caller is let in.

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica"
)

// revokedFile has a line for each credential: its id, a space, and its revocationStage.
// It needs no checksum. An id is random, so a damaged one is no other credential's, and the book gives it again.
const revokedFile = "revoked-credentials"

// revokedTag, the ids that are unwritten and a NUL start each of the book's messages, while there are any.
var revokedTag = []byte("\x00rev")

// revocationStage is how far a revocation has come. It only changes from unwritten to written.
type revocationStage string

const (
	// unwritten has yet to be seen in the local book, so its passes may have to be replaced.
	unwritten revocationStage = "unwritten"
	written   revocationStage = "written"
)

// revokedList is what the file says. It is immutable.
type revokedList struct {
	stages map[string]revocationStage
	// unwritten has the ids in that stage, with spaces between them.
	unwritten string
}

func newRevokedList(stages map[string]revocationStage) *revokedList {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(stages)), func(id string) bool { return stages[id] != unwritten })
	return &revokedList{stages, strings.Join(ids, " ")}
}

// Revocations are those that a node knows of. It is safe for concurrent use. A nil one keeps none.
type Revocations struct {
	path string
	// list is replaced under mu.
	list atomic.Pointer[revokedList]
	mu   sync.Mutex
}

// OpenRevocations reads those that a node's folder has.
func OpenRevocations(folder string) (*Revocations, error) {
	r := &Revocations{path: filepath.Join(folder, revokedFile)}
	text, err := os.ReadFile(r.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("read the revoked credentials: %w", err)
	}
	stages := map[string]revocationStage{}
	for line := range strings.Lines(string(text)) {
		switch id, stage, _ := strings.Cut(strings.TrimSpace(line), " "); {
		case CheckName("", id) != nil:
		case revocationStage(stage) == written:
			stages[id] = written
		default:
			stages[id] = unwritten
		}
	}
	r.list.Store(newRevokedList(stages))
	return r, nil
}

var noRevocations revokedList

func (r *Revocations) known() *revokedList {
	if r == nil {
		return &noRevocations
	}
	return r.list.Load()
}

func (r *Revocations) has(id string) bool { return r.known().stages[id] != "" }

// advance brings some revocations to a stage, unless they are past it.
func (r *Revocations) advance(to revocationStage, ids ...string) error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	stages := r.known().stages
	news := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return stages[id] == to || stages[id] == written })
	if len(news) == 0 {
		return nil
	}
	stages = maps.Clone(stages)
	for _, id := range news {
		stages[id] = to
	}
	var text []byte
	for _, id := range slices.Sorted(maps.Keys(stages)) {
		text = fmt.Appendln(text, id, stages[id])
	}
	err := durable.WriteFile(r.path, text)
	if err == nil {
		r.list.Store(newRevokedList(stages))
	}
	return err
}

// Tell returns the network that the book's log must use. version gives the book's.
func (r *Revocations) Tell(network replica.Network, version func() versions.Pool, logger *slog.Logger) replica.Network {
	return tellsOfRevocations{network, r, version, logger}
}

type tellsOfRevocations struct {
	replica.Network
	revocations *Revocations
	version     func() versions.Pool
	logger      *slog.Logger
}

// Post implements replica.Network.
func (t tellsOfRevocations) Post(to string, message []byte) {
	if ids := t.revocations.known().unwritten; ids != "" && t.version() >= 5 {
		message = slices.Concat(revokedTag, []byte(ids), []byte{0}, message)
	}
	t.Network.Post(to, message)
}

// Listen implements replica.Network.
func (t tellsOfRevocations) Listen(onMessage func(from, provider string, message []byte), onDown func(string), onStream func(string, net.Conn)) {
	t.Network.Listen(func(from, provider string, message []byte) {
		if rest, tagged := bytes.CutPrefix(message, revokedTag); tagged {
			var ids []byte
			ids, message, _ = bytes.Cut(rest, []byte{0})
			if err := t.revocations.advance(unwritten, strings.Fields(string(ids))...); err != nil {
				t.logger.Error("cannot note a revocation, so the book's message is dropped", "from", from, "error", err)
				return
			}
		}
		onMessage(from, provider, message)
	}, onDown, onStream)
}
