# Which side of a split stops

## The problem

There were two guards against two pools for one sky, and each side's remedy defeated one. A successor's [notices](two-notices.md) counted only from present members, so [removing its founders](bugs/pool-that-removed-a-successors-founders-never-stops.md) silenced them. A pool that had forfeited [asked the removed](bugs/fork-that-removes-its-other-side.md), but only under [their old keys](bugs/sides-that-replace-their-keys-never-stop.md).

We wanted one rule for every mix of removals, successors and new keys, under which no one provider's word stops a pool that certifies.

## Options

| Option | Outcome |
|---|---|
| The old pool heeds the notices of removed providers | Lost. Any two that had ever been removed, even with a certificate, could stop it at any time |
| The old pool shows the signed removal, and the successor stops | Lost, by argument. A signature does not show that a pool runs. Three sign a removal and then die, or stop on the notices before they apply it. One of them can then show it, and stop the only pool that is left |
| Keep old private keys, and answer under them | Lost. A key is replaced because it may have leaked, and a successor destroys its old keys so that nobody can run the old pool with them |
| The old node key signs the new one | Lost. A node whose machine is lost, or whose settings are read-only, cannot do that |
| A successor asks those that it left behind, as a pool that has forfeited does. Answers count under any key that the provider's signed updates lead to | Chosen |

The providers that were left behind are in the successor's charter, under `departed`. A file in each founder's folder would have needed no gate. But a lone founder is told to admit others soon, and two newcomers without that file would have gone on by themselves. Two releases would draw different charters from the same exports, so this part waits for pool version 7.

**Who may ask.** The asker's key may be new too. It could prove its descent in turn, but a certified pool does not know all who left an earlier one. So any key may ask that names a digest of the first charter's keys. That only keeps passers-by from the list of members. A ration for each key is then impossible, and a shared ration would let a liar starve the honest. Instead all questions share one fresh read a second, and an outsider's stream keeps its place in the bounded ring of handshakes.

## The model

`internal/replica/core/model/splits` tries 849 splits of three to seven providers, with every order of stops, in 15 ms.

| Rules | Splits after which both sides can go on |
|---|---|
| As released | 675 |
| A successor does not ask | 476 |
| Answers count only under the old keys | 479 |
| A successor forgets whom its old pool removed with a forfeit | 48 |
| Neither side waits for the other | 6 |
| As built | 0 |

The wait was meant only to spare one side, and turned out to be needed. Two successors share a liar, and one honest provider of each stops in the same moment. Each side is then left with one witness. A pool that has forfeited takes one word in that case, but the model shows that a liar could then stop a successor. So one side goes first: a successor before its old pool, and the smaller of two successors. The other stops only after five rounds in a row, in case it cannot be reached.

The model takes that wait to be long enough, and takes no honest provider to crash after the split. It leaves out splits with one honest provider on each side, where neither has forfeited.

The model first had no addresses, and so missed [a successor that moves](bugs/moved-successor-yields-to-a-stale-pool.md). One side did stop, but it was the wrong one. It now also demands that a pool which lists two founders is the one to stop. That fails in all 36 such splits unless a visit shows the notices.

## What remains

- **One word against one.** Two lone successors each hear just what a liar could say: `TestKnownIssueTwoLoneSuccessorsBothGoOn`. No rule that counts words can stop one. Where the sides share a liar, its signature on both could prove the split. That was not built, and neither was the proof that would spare [a pool of three that has forfeited](bugs/fork-that-removes-its-other-side.md) from one removed liar.
- **Addresses.** Two providers of the other side must each still answer at one address that they had.
- **A provider that lost its key** on the other side has no chain, and does not count as a witness.

## What it costs

Two providers that a successor left behind can stop it by lying together, until its administrators dismiss them. A successor's nodes dial those providers' nodes every 3 s, for as long as they are not admitted again. Nothing is on the path of a filing.
