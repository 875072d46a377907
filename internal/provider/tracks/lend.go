package tracks

// This file keeps a report that its taker's disk has not taken in time, because that is full or slow.
//
// The answer cannot wait for the disk, and the flight's provider may be out of reach. So the taker first sends the report to its
// own siblings, which keep it in their spools as if they had taken it. No other rival may see it. The book stores it only once.

import "slices"

// taken is a report with the provider of its flight.
type taken struct {
	home string
	entry
}

// lend returns once the reports have been sent. It never waits for a peer.
func (c *courier) lend(reports []taken) {
	if !c.hasNetwork() {
		return
	}
	byHome := map[string][]byte{}
	for _, r := range reports {
		byHome[r.home] = r.appendTo(byHome[r.home])
	}
	siblings, _ := c.otherNodes(c.Proposer.Provider)
	for home, entries := range byHome {
		head := append([]byte{lentMessage, byte(len(home))}, home...)
		for some := range slices.Chunk(entries, maxEntries/2*entryBytes) { // That leaves room for the head.
			for _, to := range siblings {
				c.Network.Send(to, slices.Concat(head, some))
			}
		}
	}
}

// borrow takes what follows the kind of a lentMessage. It lends nothing on, or two nodes with full disks would never stop.
func (c *courier) borrow(text []byte) {
	length, text := int(text[0]), text[1:]
	if length > len(text) {
		return
	}
	home := string(text[:length])
	if _, isMember := c.otherNodes(home); isMember {
		c.spool.addBorrowed(home, parseEntries(text[length:]))
	}
}
