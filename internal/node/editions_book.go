package node

// This file is for a provider that founded its book again, and was then removed by an amendment of v0.4.0.
// That dropped the book's generation and founders from the charter, so admitting the provider again did not restore them.

import (
	"encoding/json"
	"os"

	"github.com/airpact/airpact/internal/rules/charter"
)

// droppedBook returns the provider's latest founding among the changes that this node has kept, or nil.
// generation is the one on the node's disk. A disk that is of some other founding is refused as the book opens.
func (n *node) droppedBook(generation uint64) *charter.Book {
	present := n.charters.Present.Version
	for version := present; version > 0 && present-version < keptChanges; version-- {
		var change charter.Change
		line, err := os.ReadFile(n.changes().file(version))
		if err != nil || json.Unmarshal(line, &change) != nil {
			continue
		}
		if u := change.Update; u != nil && u.FoundBook && u.Provider == n.config.Provider {
			n.noteDropped("the charter has lost this book's founding, so no node with an empty disk can join it: " +
				"back it up, empty every node's data folder, and run 'airpact charter found-book' and 'airpact restore'")
			return &charter.Book{Generation: generation, Founders: (&charter.Provider{Nodes: u.Nodes}).Staying()}
		}
	}
	return nil
}
