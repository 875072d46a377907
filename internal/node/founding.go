package node

// This file founds a node's two logs. An empty data folder founds nothing, because
// it may have lost a history. The index is founded once, from the genesis records
// that a first provider's folders get when it joins. A book is too, and again only
// when its provider raises the book's generation in the charter.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// generationFile holds the generation of the book beside it. A first book has none.
const generationFile = DataDir + "/book-generation"

var errNewBook = errors.New("the charter names a new generation of the book")

// WriteGenesis gives a node that has never run its genesis records: one for its
// provider's first book, and one for the index if it joins under the first charter.
func WriteGenesis(dir string, charters Charters) error {
	config, err := ReadConfig(dir)
	if err != nil {
		return err
	}
	return writeGenesis(dir, config, charters, replica.Found)
}

func writeGenesis(dir string, config *Config, charters Charters, found func(dir, group string, first *replica.Roster) error) error {
	if charters.Present.Version == charters.First.Version {
		if err := found(filepath.Join(dir, IndexDir), IndexGroup(charters.First.Pool), IndexRoster(charters.First)); err != nil {
			return err
		}
	}
	group, first := bookOrigin(charters.First, config, charters.Present.BookOf(config.Provider))
	return found(filepath.Join(dir, BookDir), group, first)
}

// NoteEarlierBook tells a node that has never run that its provider has had a book before.
// Its first book then waits for a restore. If it were open, a daily backup of it would replace the good file.
func NoteEarlierBook(dir string) error { return durable.WriteFile(within(dir, earlierBookFile), nil) }

// replacesABook reports whether the provider has had a book before the one that is open.
func (n *node) replacesABook() bool { return n.bookGeneration > 0 || exists(n.path(earlierBookFile)) }

// bookOrigin returns the group and the first roster of a book, which is nil for its provider's first.
func bookOrigin(pool *charter.Charter, config *Config, book *charter.Book) (group string, first *replica.Roster) {
	group, founders := pool.Pool+"/book/"+config.Provider, config.Founders
	if book != nil {
		group, founders = fmt.Sprint(group, "/", book.Generation), book.Founders
	}
	return group, firstBookRoster(pool, founders)
}

// renewBook sets aside a book of an earlier generation than the charter's. The node
// helps to found the new one only if it has just seen the generation rise. One that
// merely finds it in the log may have an empty disk, and the new book a long history.
func (n *node) renewBook() error {
	n.bookFounding, n.bookGeneration = n.charters.Present.BookOf(n.config.Provider), n.charters.Present.BookGeneration(n.config.Provider)
	var stored uint64
	if err := ReadJSON(n.path(generationFile), &stored); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if stored > 0 && n.bookFounding == nil {
		if n.bookFounding = n.droppedBook(stored); n.bookFounding != nil {
			n.bookGeneration = stored
		}
	}
	if stored >= n.bookGeneration {
		return nil
	}
	if err := SetAside(n.path(BookDir)); err != nil {
		return err
	}
	if n.foundsBook && slices.Contains(n.bookFounding.Founders, n.config.Name) {
		n.log.Warn("founding the book again", "generation", n.bookGeneration)
		group, first := bookOrigin(n.charters.First, n.config, n.bookFounding)
		if err := replica.Found(n.path(BookDir), group, first); err != nil {
			return err
		}
	}
	return WriteJSON(n.path(generationFile), n.bookGeneration)
}

// noteFreshCharter records the charter as of the first moment at which the index is
// proved fresh. Any later generation of the book was raised while this node ran.
func (n *node) noteFreshCharter(ctx context.Context) {
	for n.indexLog.Available() != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
	n.freshCharter.Store(n.index.Charter())
}

// sawBookRaised reports whether the newest charter's generation of the book rose while this node ran.
func (n *node) sawBookRaised() bool {
	fresh := n.freshCharter.Load()
	return fresh != nil && fresh.BookGeneration(n.config.Provider) < n.charters.Present.BookGeneration(n.config.Provider)
}
