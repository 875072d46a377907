# Splitting the provider

This follows [an earlier split](parts-of-a-provider.md).

## The problem

`Provider` had 197 methods in 38 files, and any of them could reach any field. Six inputs of a write travelled in the context, where no signature showed them, and a missing one passed silently. Six functions in three packages recognised a repeat. Every new feature added methods, since nothing said where else it could go.

## The design

Each part is a type in its own package. It is given only what it uses, and none imports `provider`.

| Package | Has |
|---|---|
| `writes` | `Decide(ctx, Call, Commands)`, and `Repeats`, the one home of "is this a repeat?" |
| `lookup` | Finding one of the provider's flights by name, in the index or in the archive |
| `undone` | Lineages, assurance, and the records of what was told |
| `passes`, `seals` | Making and checking passes; taking them back |
| `reports` | A drone's reports, and its last exact position |

That left 93 methods. The split took four commits, made by scripted renames, and none changed what a test asserts.

`lookup` was not planned. Each of the other parts needed to find a flight, and so would have needed an interface back to `Provider`. `undone` still has one, of five methods, to reach the tracker and the news. The tracker stayed, since it has no method on `Provider`, and moving it would only have exported its fields.

## The six inputs

| Input | Now |
|---|---|
| The origin, the step before writes, and the demand for certification | Fields of `writes.Call` |
| The unfinished check of a credential | A field of `reports.Call` |
| The shared barrier | Gone. A request of many reports joins one round itself |
| The admission ticket | Still the context. It decides when a request runs and whether it is turned away, and must end its turn at every wait in any package |

**This is partly done.** A filing takes its `Call` as a parameter, from the API's handler down through detours and repeats. For the other writes a server still describes its request in the context, and they call `writes.CallOf` to get the `Call`. From there down it is a parameter. To make it a parameter of those methods too would change some hundreds of calls in tests, and the writes that only the book holds still read their origin from the context.
