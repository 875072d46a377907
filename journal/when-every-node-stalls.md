# Why a starved host collapsed

## The problem

On a host that withheld much of its time, the peak failed 75,000 requests. Such a host cannot be ordered, so `airpact bench withheld` stands in for it. Every node runs for a quarter of the time, in stalls of 50 to 500 ms that are its own.

The pool could still do the work. But a count of each second's attempts showed 40 to 250 answers, of 4,500 requests. Up to 34,000 other attempts ended with "the node gives no sign of life, and another does", and up to 9,000 with a dial that was cut off.

**The backlog was the client's, and so was the cause.** It [leaves a node](leaving-a-node.md) that has been silent for 260 ms while a sibling answers. That closes the connection of every call there. The calls dial the sibling, which stalls before the handshakes are through, and is left in its turn. Few calls ever stayed long enough to be answered.

## Options

| Option | Result |
|---|---|
| Keep the first try open beside the second (not built) | It saves the connection, but a starved pool would do each request twice |
| Never leave for a sibling that was lately found frozen (not built) | The last node to be found frozen never is, since no sibling counts. And a node that really died would keep its calls for 6 s |
| Wait twice as long as the sibling's slowest sign of life in the last 10 s | In the simulated test, 3 calls were still cut off, when that memory ran out between two stalls |
| **The same, but the memory fades, to half in 5 s** | None was cut off. With neither, 2,500 calls had 1,904 tries cut off |

With one steady sibling, a frozen node is left as soon as it was before.

## What was measured

`bench withheld --providers 3 --nodes 3 --node-cores 4 --scale 0.2 --tls --round-trip 30ms --duration 24s`, on six cores of a shared machine. Each row is one run, and nearly all are void. No answer was wrong.

| Build | Failed | Median wait during it, ms | Usual again after, ms |
|---|---|---|---|
| Before, while the machine was slow | 24,253 | Infinite | Not within 12 s |
| Before | 2,334 | 6,410 | 3,750 |
| This change alone, with the memory of 10 s | 0 | 793 | 250 |
| With [the line's changes](after-a-power-cut.md) too | 0 | 831 | 250 |
| As it stands, in a run of 20 s | 0 | 1,129 | 500 |

With every request sent by the Go client itself (`--via-client 1 --scale 0.15 --duration 18s`), neither build failed one. The median wait during the stalls fell from 2,306 to 1,039 ms, and tries of writes with no outcome from 1,837 to 213. So the sender, which ties a call to its own handshake, makes the collapse deeper. The whole peak was not run.

## The price, and what is left

- If every sibling has just stalled, a node that freezes for good is left after up to 2.2 s, and not 0.26. So is one whose only sibling has just come back from a freeze.
- A client learns of a stall only by having a call in it. One that seldom calls still loses a connection now and then.
- The Python and TypeScript clients keep the earlier rule. They have at most 32 and 128 calls in each line, so they lose fewer connections.
- The scenario does not starve the generator or the links, and a real host does. If the pool has less time than the load needs, requests must still fail.
