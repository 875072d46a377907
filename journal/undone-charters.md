# A change of the charter that a liar undoes

## Problem

In fault run 51642 a twin cut two providers off, and one of them replaced its key there, on a bare majority. The other history won. All six nodes of the two had saved that charter, took the winning log for disks that had gone back, and stopped.

The halt was the smaller half. By the time of the undo, the provider had destroyed its old key, which the winning log still listed. A node that has changed its key is no better off: nobody on the winning side hears it.

## Options

| Rule | Verdict |
|---|---|
| Never commit a change on a bare majority | A change that is in the log then blocks all that follows it. A liar that withholds one acknowledgement stops the pool while one provider is down |
| Log it at once, and let it take effect when a later entry proves it certified | Every branch then has the same charters. But a pool of three could never remove a dead provider, nor could a pool of five replace a machine while two are down |
| Save the charter only once it is certified | A recovery would not know of nodes added meanwhile, which may hold seats |
| Save it with its tier, and roll an uncertified one back | Ends the halt. But every old key must be kept, a cut-off node must guess which to use, and a destroyed node comes back into the charter |
| **Save it with its tier, and propose an undone change again** | Chosen. A change is signed and applies at most once, so anyone may submit it at any time. What the administrator was told stays true |

These were weighed by argument, and only the last was built.

## What it took

- A node keeps the changes that it has applied until it sees a certified charter that has them. Only the certified version counts as proof that disks have gone back.
- A change of charter does not move the index's cursor, so the tier comes from the log's own indexes.
- A provider's update named the charter's version at its last one. If the winning side had changed the charter too, the first of two undone updates landed at another version, and the second no longer fitted. Revisions now count up by one.
- With a node's key replaced on each side and the liar silent, neither side could check the other's votes. So peers that ask for missed changes also get the uncertified ones, whatever their versions.

`TestChangesOfTheCharterOutliveTheForkThatUndidThem` replaces four providers' keys and two nodes' across a fork, and then kills the liar. Its first form, with two fewer changes, failed at 8dd50aa.

## What remains

A change no longer fits if the winning side made an amendment of the same number, or an update for the same provider. It is then dropped, and logged.

The simulation has a stand-in for this part of a node, and its twins do not change the charter. The evidence is that test, and fault runs, in which each side of a split now changes the charter.
