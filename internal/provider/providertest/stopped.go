package providertest

import "github.com/airpact/airpact/internal/provider/book"

// StopBook stops the node's store, as damage to it does. Every later read fails.
func (n *Node) StopBook() error { return n.BookLog.machine.(*book.Machine).Close() }
