# Whose id is it?

## The problem

Ids are pool-wide and the log shows them, so in v0.3.0 a rival could commit under a cancelled flight's id, a lifted restriction's, or one that had just been refused. A leader could do it with any new one. The owner then got 403, and its dry run took the rival's plan for its own.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Key entries by provider and id | Nothing can be taken, but two entries in one answer can have one id, and the standard's ids must be unique |
| Store a caller's UUID under a derived id | The answer's `id` would not be the one in the path |
| Remember every id for 30 days | 2.6 billion at 1,000 flights a second, and a leader can still go first |
| **Brands and deeds** | Chosen |

A flight's id is the provider's to choose, so its last four bytes name the provider. That needs no state, and holds before the id's first use. It leaves 90 bits of HMAC. A random UUID bears one of five brands about once in a billion.

A raw or standard id is the caller's choice, so the first provider to use it keeps it: a deed is noted when its entry goes or its commit is refused. Each provider keeps its latest 65,536, and as many again for restrictions. They are a queue under a hash chain, so hashing the state does not read them. A leader can still take such an id before its first commit is ordered. A caller who minds can end its UUIDs with its provider's brand.

## Can the leader be stopped?

No rule was found that does it at no cost, and none of these was built. The leader reads an id before it is ordered, and nothing in a first command shows who thought of the id first.

| Option | Why not |
|---|---|
| Log the id's hash, and send the id once that is applied | It works, but every raw or standard creation takes two rounds. Sent together, the leader holds back the hash |
| The same, only after a node has seen an id taken | The first is still taken, and it needs a new command and state |
| The command with the older basis wins | A liar states any basis, and the rule would undo a certified commit |
| Store the later caller's entry under a branded alias | The standard fetches details by id, so it must be the caller's. A rival's write under a live id would succeed where it now gets 403 |

What the leader gains is a refusal that it could also cause by booking the same sky first, which it sees just as early. No wrong clearance follows.

## What it costs

Flights of earlier releases have no brand, so a name that the index lacks is also looked up under its old id, in the index and in the local book. That is two more local reads for a new flight, and none for a change. Naming a new flight took 2.0 and 3.0 µs, against 0.5 µs without the look-up, with a book in memory on a busy machine.

The first version noted a deed before checking the commit's rights. A rival's forbidden restriction then took the authority's id, which `TestRestriction` caught.
