package access

// This file spreads the news that a book was cut short, and so may lack revocations.
//
// The book cannot say so itself, and any node may be the first to serve from it. So a cut has a random
// name, which a node keeps in its folder and puts in front of each of the book's messages, until the book
// says that the cut has been dealt with (aside.go). A sibling keeps the name in the same way before it
// reads the message. It therefore cannot take in a cut book, or form a majority with it, unawares.

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/replica"
)

// cutFile has the names of the open cuts, with spaces between them.
const cutFile = "book-was-cut"

// cutTag, the names of the sender's open cuts and a NUL start each message, while there are any.
var cutTag = []byte("\x00cut")

// Cuts are those of its book that a node knows of. It is safe for concurrent use.
type Cuts struct {
	path string
	// open is what the file says. It is replaced under mu.
	open atomic.Pointer[[]string]

	mu sync.Mutex
	// own is the last that this node made, and closed are those that it has seen dealt with since it started.
	own    string
	closed []string
}

// OpenCuts reads the cuts that a node's folder has.
func OpenCuts(folder string) (*Cuts, error) {
	c := &Cuts{path: filepath.Join(folder, cutFile)}
	text, err := os.ReadFile(c.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("read whether the book was cut: %w", err)
	}
	names := strings.Fields(string(text))
	if err == nil && len(names) == 0 { // A file that has lost its text still tells of a cut.
		return c, c.Note()
	}
	c.open.Store(&names)
	return c, nil
}

// Note must be called before the book's log drops entries that may have been committed.
func (c *Cuts) Note() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.names(), c.own) {
		return nil
	}
	c.own = rand.Text()
	return c.save(append(slices.Clone(c.names()), c.own))
}

// names returns the open cuts. A nil Cuts has none.
func (c *Cuts) names() []string {
	if c != nil {
		if open := c.open.Load(); open != nil {
			return *open
		}
	}
	return nil
}

func (c *Cuts) hear(names []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	news := slices.DeleteFunc(names, func(name string) bool { return slices.Contains(c.names(), name) || slices.Contains(c.closed, name) })
	if len(news) == 0 {
		return nil
	}
	return c.save(slices.Concat(c.names(), news))
}

func (c *Cuts) close(names []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = append(c.closed, names...)
	return c.save(slices.DeleteFunc(slices.Clone(c.names()), func(name string) bool { return slices.Contains(names, name) }))
}

func (c *Cuts) save(names []string) (err error) {
	if len(names) == 0 {
		err = durable.Remove(c.path)
	} else {
		err = durable.WriteFile(c.path, []byte(strings.Join(names, " ")))
	}
	if err == nil {
		c.open.Store(&names)
	}
	return err
}

// Tell returns the network that the book's log must use.
func (c *Cuts) Tell(network replica.Network, logger *slog.Logger) replica.Network {
	return tellsOfCuts{network, c, logger}
}

type tellsOfCuts struct {
	replica.Network
	cuts   *Cuts
	logger *slog.Logger
}

// Post implements replica.Network.
func (t tellsOfCuts) Post(to string, message []byte) {
	if names := t.cuts.names(); len(names) > 0 {
		message = slices.Concat(cutTag, []byte(strings.Join(names, " ")), []byte{0}, message)
	}
	t.Network.Post(to, message)
}

// Listen implements replica.Network.
func (t tellsOfCuts) Listen(onMessage func(from, provider string, message []byte), onDown func(string), onStream func(string, net.Conn)) {
	t.Network.Listen(func(from, provider string, message []byte) {
		if rest, tagged := bytes.CutPrefix(message, cutTag); tagged {
			var names []byte
			names, message, _ = bytes.Cut(rest, []byte{0})
			if err := t.cuts.hear(strings.Fields(string(names))); err != nil {
				t.logger.Error("cannot note that the book was cut, so its message is dropped", "from", from, "error", err)
				return
			}
		}
		onMessage(from, provider, message)
	}, onDown, onStream)
}
