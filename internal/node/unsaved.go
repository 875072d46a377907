package node

// This file saves again what a full disk has refused. A node goes on with a charter that it could
// not save. If the old file stayed, its next start would ask the wrong nodes, and trust replaced keys.

import "maps"

// unsaved has the last write of each file, if that failed.
type unsaved map[string]func() error

// save writes one of the folder's files now, or as soon as the disk allows. After open, only followCharter may call it.
func (n *node) save(name string, write func() error) {
	delete(n.unsaved, name)
	if err := write(); err != nil {
		n.log.Warn("cannot save the charter", "file", name, "error", err)
		n.unsaved[name] = write
	}
}

func (u unsaved) tryAgain() {
	maps.DeleteFunc(u, func(_ string, write func() error) bool { return write() == nil })
}
