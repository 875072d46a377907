# Idle processors that mark

## The problem

[Earlier runs](tail-at-scale.md) showed that a node's queries wait about as long as each collection takes, with processors to spare. More turns only softened that.

During a collection, the runtime sets a quarter of the processors to mark, and any other that runs out of work marks too. That one then no longer counts as idle, so nobody wakes it for new work. It stops only for its own queue, the global queue, a readable file, or a preemption after 10 ms or more. But a goroutine that is woken joins its waker's queue, and a timer stays with its processor. So a node's work gathers on the few processors that happen to be busy. [Swept reads](swept-reads.md) make it worse, since callers' sockets no longer count as readable files.

## Options

| Option | Verdict |
|---|---|
| Turn idle marking off | The runtime does that only for the collection that it forces every two minutes, and has no setting for it |
| Fewer processors as a collection begins | Their number cannot change back until it has ended |
| Goroutines that spin with `Gosched` | They find themselves on the global queue, so their processors never take others' work |
| **A timer's file that becomes readable every 200 µs, during the node's own collections** | Built: `monitor.Rousing`. Each time, one marker stops and looks everywhere |
