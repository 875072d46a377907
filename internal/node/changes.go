package node

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

// A node keeps the signed changes that it applies, one to a file, for peers that
// missed them. A peer sends the version that it has, in 8 bytes, and is sent the
// changes after it, each a line of JSON. The uncertified ones follow, whatever their
// versions, since the peer may be on another branch.
const (
	keptChanges     = 1024
	maxChangeBytes  = 2 << 20
	maxChangesBytes = 32 << 20
	// changesWait, and some round trips, bound one exchange. It takes three real ones, each of up to 1.5 s.
	changesWait = 5 * time.Second
)

// changeFolder is a folder of changes, each named for the version that it made.
type changeFolder string

func (h changeFolder) file(version uint64) string {
	return filepath.Join(string(h), strconv.FormatUint(version, 10)+".json")
}

// save keeps the changes that led to c.
func (h changeFolder) save(c *charter.Charter) error {
	for version, change := range c.Recent() {
		line, err := json.Marshal(change)
		if err := errors.Join(err, durable.MkdirAll(string(h), 0o700)); err != nil {
			return err
		}
		line = append(line, '\n')
		if saved, _ := os.ReadFile(h.file(version)); bytes.Equal(saved, line) {
			continue
		}
		if err := durable.WriteFile(h.file(version), line); err != nil {
			return err
		}
		if version > keptChanges {
			_ = os.Remove(h.file(version - keptChanges)) // This node may never have had it.
		}
	}
	return nil
}

// between returns every charter from one to another, both included, or nil if the folder lacks a step.
func (h changeFolder) between(from, to *charter.Charter) trail {
	steps := trail{from}
	for c := from; c.Version < to.Version; steps = append(steps, c) {
		var change charter.Change
		line, err := os.ReadFile(h.file(c.Version + 1))
		if err != nil || charter.Decode(line, &change) != nil {
			return nil
		}
		if c, err = c.Changed(change); err != nil {
			return nil
		}
	}
	if !steps.last().Equal(to) {
		return nil
	}
	return steps
}

// send answers one peer.
func (h changeFolder) send(peer io.ReadWriter, uncertified ...charter.Change) {
	var version uint64
	if binary.Read(peer, binary.BigEndian, &version) != nil {
		return
	}
	for {
		version++
		line, err := os.ReadFile(h.file(version))
		if err != nil {
			break
		}
		if _, err := peer.Write(line); err != nil {
			return
		}
	}
	for _, change := range uncertified {
		if json.NewEncoder(peer).Encode(change) != nil {
			return
		}
	}
}

// readChanges asks a peer what came after base, and returns as much as is well signed.
func readChanges(peer io.ReadWriter, base *charter.Charter) (later trail) {
	if binary.Write(peer, binary.BigEndian, base.Version) != nil {
		return nil
	}
	lines := bufio.NewScanner(io.LimitReader(peer, maxChangesBytes))
	lines.Buffer(nil, maxChangeBytes)
	for c := base; len(later) < keptChanges && lines.Scan(); {
		var change charter.Change
		if charter.Decode(lines.Bytes(), &change) != nil {
			break
		}
		next, err := c.Changed(change)
		if err == nil {
			c, later = next, append(later, next)
		} else if !errors.Is(err, charter.ErrApplied) {
			break
		}
	}
	return later
}

func changesTimeout(c *charter.Charter) time.Duration { return changesWait + 6*c.RoundTrip() }

func (n *node) changes() changeFolder { return changeFolder(n.path(changesDir)) }

func (n *node) serveChanges() {
	n.mesh.Network(mesh.Charter).Listen(nil, nil, func(_ string, conn net.Conn) {
		defer conn.Close()
		if conn.SetDeadline(time.Now().Add(changesTimeout(n.index.Charter()))) == nil {
			standing, _ := ReadStanding(n.options.Dir) // Without it, the peer asks others.
			n.changes().send(conn, standing.Uncertified...)
		}
	})
}

// askChanges takes an answer under any key, since the peer's may be among the changes.
func (n *node) askChanges(ctx context.Context, peer string, base *charter.Charter) trail {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout(base))
	defer cancel()
	conn, err := n.mesh.Network(mesh.Charter).DialAnyKey(ctx, peer)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	return readChanges(conn, base)
}
