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

The Python and TypeScript clients at first kept the longer times. They cut a probe off once it was not needed, so shorter times would have had them open new connections several times a second on a slow link. They now have the Go client's times. Each keeps one probe open for a node, which all who ask share, and which runs until it is answered or for 6 s. That needs no grace period, and a frozen sibling collects no more than one connection.

On simulated time, with a round trip of 30 ms and freezes at about 30 moments, three calls in a row now end within 0.5 s of the freeze. The tests had allowed 1 s. Neither package was timed against real nodes. The price is that a TypeScript program which has just left a frozen node may take up to 6 s longer to exit, since its probe is still open.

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

## The clients' timings and queues

Calls wait their turn in four lines, so a burst of one kind holds up no other. Python sends up to 32 calls of each line at once, and TypeScript 128.

| Line | Calls |
|---|---|
| Emergencies | Plans above priority 0, declarations and restrictions |
| Reports | Positions, and the opening of streams |
| Changes | Changes with a token, cancellations and ends |
| Others | New flights, queries and the rest |

The Go client sends up to 1,024 calls at once to each node. Its next free connection goes to an emergency, then to a report, a cancellation or an end, and then to the rest. While a node refuses calls, the client keeps fewer ordinary ones in progress there, and its repeats give way to new calls.

A client leaves a frozen node within a second, and avoids it for ten. Once a node has been quiet for 250 ms with a call waiting, the client asks for its `/healthz`. It leaves if that stays silent for 500 ms while another node answers, or for longer on a slow link. The Go client waits 150 and 110 ms instead, and comes back soon after the node answers. So name each node, and not one load balancer. A try that gets no answer from a live node ends after 6 s, unless it is an import of geozones. Its first 425 starts that time afresh, and so does each 64 KiB of its answer. If an import is cut while its node still answers, the longest such try counts as 6 s of the time for repeats.

A Go client that names three nodes or more finds those that the provider adds, within about 20 s of the nodes' being busy. It must know its nodes by the charter's URLs, and trust the new one's certificate. So use your own certificates, since a generated one is pinned only by a new `pool.json`. Give the other clients the new URL yourself.

Every 10 to 25 s, a Go client's stream asks how busy its node is. It moves from a seat that asks to be spared, or to a node whose load is 30 less, and misses nothing.

A stream of your flights' news is guarded in the same way, for up to four small requests a second. A stream of an area leaves a frozen node after 12 s, and misses nothing.
