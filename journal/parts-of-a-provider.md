# Splitting a provider into parts

## The problem

In 280435f, `Provider` had 321 methods in 58 files, and any of them could reach any field. A change to credentials could not be reviewed without reading about flights, and the easiest place for each new feature was one more method. Moving out backups and restrictions left 287.

| Package `provider`, without tests | Before | After |
|---|---|---|
| Methods of `Provider` | 287 | 177, and 12 from the embedded `logs.Pair` |
| Files with such a method | 51 | 32 |
| Files | 68 | 45 |
| Lines | 10,217 | 5,990 |

## Where each line is

| Package | Lines | What it has | What it asks of the rest |
|---|---|---|---|
| `access` | 2,276 | Credentials, logins, rotation, key proofs, operators' settings, the nodes' settings, cuts | `Seals` (4 methods) and `Holdings` (2) |
| `usage` | 1,059 | The count of what each operator holds, holds, and every refusal for a limit or a suspension | `Operators` (2) |
| `timeline` | 656 | Noting, saving and reading steps | `Flights` (5) |
| `news` | 267 | The latest news of each flight, and its watchers | `Source` (4) |

None of the four imports `provider`. Callers use `Provider.Access`, `Usage`, `Timelines` and `News`, and no method forwards to them. The standard's API now takes a `usage.Meter` where it took a whole provider.

All four need the same few things, so those had to go below them first: `fail` for errors, `secret`, and `logs` for barriers and writes to the book. The other choice was to list those in each part's interface. `access` alone calls nine methods of `logs.Pair`, which would have hidden the six that say what it really needs. `Provider` embeds the pair, since nearly every file takes a barrier.

- **A limit is set in `access` and enforced in `usage`.** A caller carries its limits, so that a clearance reads no settings. A subject is split in the same way.
- **The refusal of a suspended operator is in `usage`,** since it depends on whether the operator's drone is in the air.
- **A restore is shared.** `access.Restorer` takes away what gives access, and `provider/restore.go` replaces passes.
- **A desk for restrictions** uses `logs` and `usage` directly, which takes its interface from 14 methods to 10. Those ten write to the index in the provider's name.

## What would not come apart

- **Seals.** A revocation orders new ones, but making them needs passes, hazards and the way in which every command is proposed. They stay with flights, behind `access.Seals`.
- **The tracker** works out news, but also hands flights over and draws hazards from the same queue of changes. Only the place where its results are kept moved.
- **`access` and `usage` need each other,** as do `access` and `backup`. So each is made first and started later, and `Gate.Start` takes the other two.
- **Tests of `aside.go` and of restores** share helpers with tests of flights, and stay in `provider`. Three packages have their own copy of part of `helpers_test.go`.

Package `provider` keeps short names for the errors of `fail`, and `Caller` and `Error` as aliases, so that a move did not rewrite every file.

## How we knew that nothing changed

The names of all tests were the same before and after each move. `BenchmarkCredential` still allocates nothing.

One move did cost something. `BenchmarkChange/limited` went from 136 or 137 allocations to 138 or 139, which looked like the noise of background duties. A profile of every allocation showed two more for each filing, in `withTally`. A loop over the index's iterator had been written into it, in a branch that a filing almost never takes, but the slice that the loop captured then lived on the heap on every call. The loop is a function of its own again, and the benchmark is back at 136.
