# Leaving a frozen node, and finding an added one

## A frozen node

A node that froze cost its own provider about 0.8 s, whatever its role, and the target is 0.4. Nearly all of that was the Go client's: 250 ms of quiet, 500 ms for a sign of life, and up to a quarter more of jitter. The load generator's own sender had no such rule at all. It waited 6 s, so no benchmark could have shown a frozen node or a silent zone as a client sees them.

| Option | The catch |
|---|---|
| Shorter times alone | A node that pauses for 0.3 s would be avoided for 10 s, and its two siblings would take half as much again |
| Send a second try beside the first, and take whichever answers | Every call needs a goroutine of its own, and a write's tries are no longer one after another |
| Siblings tell clients that a node is frozen | They take 250 ms to know, and a client would have to ask |
| **Shorter times, and the probe stays open.** When it is answered, the node is avoided no longer | A pause of 0.26 to 0.75 s now costs the calls in progress their connections |

The client asks after 150 ms and leaves 110 ms later, with no jitter. It still leaves only if another node has answered, and waits three times as long as that took. Later probes of one wait are 250 ms apart, as they were. The rule moved to package `balance`, so that the sender shares it. The sender watches each node with one goroutine, and ends its calls by their deadlines, which leaves idle connections whole.

**The target is not yet shown.** Four runs of `bench frozen-node --scale 0.02 --round-trip 30ms` failed no request. They ran on a machine so busy that calm seconds had waits of 100 to 640 ms. The longest wait was 316 to 495 ms around a mirror's freeze. Around a seat's it was 426, 431, 628 and **1,990**. In that last run the queries of the seat's own provider waited, and the cause was not found. A guess is that its mirrors had stretched their timeout, which follows the slowest recent answers. Three runs on a quiet machine should come next.

One test had to change. It had a node whose first answer of any kind came after 440 ms, and demanded that the client stay. No client can both do that and meet the target, so the answer now comes after 200 ms.

The Python and TypeScript clients keep the longer times. They cut a probe off once it is not needed, so shorter ones would have them open new connections several times a second on a slow link.

## An added node

Calls did move away from a busy seat or a slow machine ([spreading](spreading.md)), but only among the URLs that a client was given. Nothing ever went to an added node, and a stream stayed for life where it began, even if that node became the seat.

| Option | The catch |
|---|---|
| Every answer lists the nodes | About 150 bytes and a parse, tens of thousands of times a second |
| A busy node ends some of its streams, and they resume elsewhere | It would work for every client, and break each reader that does not resume |
| A name in DNS for all nodes | A client must tell nodes apart to leave a frozen one |
| **`/healthz` lists the nodes and says the load.** A client asks when a node says that it is busy, and a stream asks now and then | Each client needs the code, and only the Go client has it |

A stream moves only for a gap of 30 points of load, since a garbage collection adds 25. A client that names one or two nodes keeps to them, since it may have chosen them on purpose.

A generated certificate is pinned for its node alone, so a running client cannot trust an added node that has one. Siblings could pass their certificates on, or a provider could be given an authority of its own. Neither is built.
