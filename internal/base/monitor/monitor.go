// Package monitor keeps the Go runtime's monitor thread from waking thousands of times a second.
//
// That thread naps for 20 µs at a time, and lengthens its naps only after fifty in which it has
// found no system call under way. A node syncs a log about every millisecond, so the naps never
// lengthen, and they cost more than the node's signatures do. The runtime has no setting for
// them. But Linux lets each thread say how late its sleeps may end, which is its timer slack.
// See journal/node-runtime.md.
package monitor
