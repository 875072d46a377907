# The version gate

## The problem

Up to 280435f, all providers had to stop together to upgrade, and nobody could go back. Five rivals will not agree on a window. Reading that release showed five causes:

1. Peers had to match `wire.Version` exactly, and a start wrote it to the disk at once.
2. The first command in a new format, from any one provider, changed the rules for good.
3. An old index called a newer command invalid and carried on, while a new one applied it.
4. A charter with a new field looked malformed.
5. The book's hash was zero, so siblings that differed went unnoticed.

## What we chose

The charter has a pool version, and a program acts by that and never by its own release. The charter is already hashed, in snapshots, in each node's folder, signed by providers and offered again if it is undone. So the gate is an amendment, and needed no command or recovery of its own.

The options below were weighed by argument. Only the chosen ones were built.

### What stops an old program

| Option | Against |
|---|---|
| Any command that is too new, as in the book | One rival could stop every old node with one byte. Before the gate, new programs would have to skip the command that old ones stop at |
| A signed gate that a peer shows it, among the charter's changes | A gate that was signed and then lapsed still looks valid to a node that was away, so a liar could stop that node at every start |
| **The gate in the log; or later messages from a sibling, or from two rivals** | |

Our first plan was the first row. Now a command that is ahead of the version is invalid in both programs, at the same toll, and after the gate the old program applies nothing. The old program must judge the gate itself, so a gate may change nothing else.

Messages are needed too, since a node that ignores its peers is never sent the gate.

### A gate that is undone

A gate with only `majority` can be undone by a liar. We considered a second entry that puts it in force once it is certified. But a node learns of certifying outside the log, so an entry cannot prove that.

It is also needless. The signatures stand whether or not the entry does, and nodes offer an undone amendment again. A new program takes messages of both versions, so it goes back and forth with its log. A command in the new format is anchored after the gate, and is void without it. A straggler stays stopped until it restarts. Only the book's gate waits for `certified`, since another log cannot be undone with this one.

### Commands that are under way

They could be refused and sent again, which needs a new outcome in every write path. Instead the rules follow the state's version, and a command's format says only how to read it. A command that was read before the gate is read again at its turn, so its toll and search are the new version's at every node. Open tickets are dropped at the gate, for the same reason.

### How many sign

Those that have not upgraded stop, so the signers must be able to certify alone: four of five. In a pool of three that would be a veto, so two will do. Two could remove the third anyway.

### The book

A straggler could close altogether. But a provider that had upgraded one node of three would then lose its book's majority. So only its index stops, and the book's gate waited for every sibling. It now [waits for most](bugs/book-gate-waits-for-a-node-that-is-down.md).

A hash of the book's content needs the old value at every put, and a scan at every range deletion. We chain the writes that took effect instead. That costs no read, and differs from the first transaction that siblings decide differently. It does not notice a record that changes by itself and is never tested; tables' checksums cover damage. Siblings replay 280435f's commands from different snapshots, so the hash starts with the first command of format 2.

### A node that differs

It used to set its data aside and rebuild. If the cause is its program, it would differ again, and answer wrongly for up to a second each time. So it rebuilds only while every node that it has heard of runs its program. That also stops a node with bad memory during an upgrade, which we accept.

A program is known by its release's name and its newest version. The first test gave both builds one name, and the node duly rebuilt, over and over. A hash of the executable would have told them apart, but also two platforms of one release, and such a pool would never rebuild a node.

## How it is tested

`internal/rig/variant` builds a made-up next release with `-overlay`. A build tag would have left hooks in the released source. The cost is that each edit looks for a line of source, and fails by name if that has gone.

The first recorded logs failed under the properly gated next release. One log ended in a gate, which the recording program stopped at and the next one passed. Such logs are now left out.

## A second reader's trials

Each ran once on real processes, and none is kept as a test. None gave a wrong answer or a false divergence.

| Trial | What happened |
|---|---|
| The book's hash, after an upgrade from 280435f with one sibling far behind, a kill, an empty disk, a repair, a power cut, a new node, a restore and `--accept-loss` | Siblings always agreed |
| A live copy of the leader forks the pool, and the side with the gate loses. A straggler is on either side, or there is none | The gate was offered again and passed. No book passed its own before that was certified |
| 520 F3548 intents, 84 plans over 12,000 volumes, and a drone's reports, across a gate in a pool of three | All succeeded |
| Pools of one and two roll forward, back and forward under judged load | No request failed |
| One provider of five marks its messages with version 9 | Old nodes raised an alarm and served on, and the other four passed the gate |
| One provider of five straggles, and a second dies with a mirror of a third | The pool waited for that mirror, as it does when two providers are down |
| One of five straggles, and the others lose power | Seconds after the gate, they waited until it was upgraded. After 200 s, when its seat was due to be vacated, they recovered alone |
| A straggler holds the seat in a pool of one | The pool stopped until it was upgraded |
| A whole provider of three straggles, and upgrades one node | That node served after 3 s, and did not certify without the old seat's word |
| One of its stragglers is then down, and the other reboots | The book waited until that one was upgraded, since a straggler cannot ask the pool for its holders |

The guide had promised more than the last five give, and now says so.

We expected a failed store's zero hash to outvote a healthy sibling. It cannot, since a zero is neither sent nor compared.

## Not done

- Segments, backups and pages of history take their numbers from package `versions`, but their writers are not yet told the version in force. The first release that changes one must pass it down.
- No test undoes a gate, since the simulation runs one program.

## The first real gate

Version 5 is the first that follows a release. `TestUpgradeRollsFromTheLastReleaseUnderLoad` takes five providers from the real 89deb96 through the steps that the made-up release had: mixed nodes, a provider that goes back, an empty disk, stragglers, and a crash at the gate. Both tests now keep five drones in the air, each of which leaves its plan and returns while a rival asks for its place.
