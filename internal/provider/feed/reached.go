package feed

// Reached reports whether this node's index has certainly applied the change that a cursor
// names, in the same history. It is false of a cursor that is too old to be remembered.
func (f *Feed) Reached(c Cursor) bool { return f.ring.Load().knows(c.position()) }
