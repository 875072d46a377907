# A second reading of the fixes to backups, forks and the F3548 API

Someone who wrote none of `23f72591..b0d532f3` ran it on real processes, and read each test that it changed.

## One fault: an older write freed a stray's newer place

A USS's provider was killed, and the USS declared its drone 700 m east at a rival's node. The provider came back, and took a write from before that, which put the drone 300 m east. That withdrew the hazard, and a rival was cleared at 700 m with 201. An older Activated write did the same in a unit test.

The first guess at a trigger failed: writes that waited in a paused node got 503 when it woke. It takes a USS or a proxy that sends the older write again.

| Option | Why not, or why |
|---|---|
| Never withdraw a stand-in before a deletion | It would stay beside a drone that has long been back under its own provider |
| Withdraw it if the write holds all its volumes | A drone that moves never does that |
| Withdraw it only if the write names an OVN that was issued after the stand-in last changed | Chosen. Such a write must be the newer. `Granted` and `Cursor` already show it, so nothing new is stored |

The rival now gets 409, and 201 after the USS's next write. The price is that a USS which writes only once leaves the hazard until its volumes lapse or the intent is deleted. In `TestAStandInGoesWithNewerWordThroughItsOwnProvider` three cases now write twice, and two new ones demand that one write frees nothing. Both failed before the fix.

## What held

| Tried | Result |
|---|---|
| A stray declared at three rivals at once | All three places refused a rival, and one deletion freed them |
| A stray whose plan had run out, and a suspended subject's, at a rival | Both were held |
| Nine nodes, killed and swapped between this build and 6fd9596b in both directions, before the gate | No flight was lost, and each rival got 409 |
| A backup with no pool, and `--stopped` with one stale folder | Both had 48 records. The second was restored in the mixed pool, with every flight |
| An old backup restored twice into a successor | Four flights from before and after it read rightly both times |
| Activated intents between a restore and its confirmation | A change and a stray got 200, and a new intent 503 until then |

In a local pool, `backup` and `restore` take a provider's folder as `--dir`, but `credentials confirm` refuses it and wants the pool's. It says so, and was left.

In a pool of three by three, both rivals were killed and then the provider's first node. `airpact backup` had not ended after 25 s, with this build or with 6fd9596b. The cause was not found, so a backup through a mirror with no pool is unproven on real processes.

Not tried: a mutual removal with three nodes to a provider, a login's webhook, and wrong clocks.

## The changed tests

| Tests | Reading |
|---|---|
| `backup_away_test.go` | It had lost the case of a node that applied the flight before it lost the pool. `TestABackupWithNoPoolHasWhatItsNodeApplied` brings that back. The stored part is a stand-in in these tests, so they do not cover reading it from a disk |
| `parting_test.go` | Not the same demand. The old helper kept all other providers silent, and the new one has them answer. A removed provider's word alone now stops a node while one provider of each side is silent, which the case "the last of each side" demands. That is the fix's price, and is a stop |
| `known_restore_test.go`, `e2e/known_test.go`, `known_issues_test.go`, `three_up_test.go` | Each known issue has an ordinary test of its case. That of fast clocks now demands that custody waits, and no longer that the present is right |
| `slow_clocks_test.go` | It demands a refusal in place of a wait, as exactly as before |
| `version4_test.go`, `witness/seats_test.go` | They tested the notices, and went with them. A bare majority at version 4 must now serve with a mirror down as well |
| `notify_owed_test.go` | It looks for one record, and no longer for any. `TestVersion5KeepsNoNotes` covers the other kind |
| `freed_test.go`, `rig_test.go` | The same count, under the outcome `untold` |
| `handoff_test.go`, `restore_undone_test.go`, `restore_notes_test.go`, `forfeit_test.go`, `settings_test.go`, `upgrade_restore_test.go` | They only gained cases |

## Five outages, the hold beside a draft, and the leader's lanes

Someone who wrote none of `7a1e4209`, `5429541d`, `96f60ae9`, `21ab04fc`, `31e9d06e`, `2b6d719f` and `9c167a9f` read them and ran them. No loss and no wrong answer was found.

| Tried on real processes | Result |
|---|---|
| A restore of 1,512 flights, with its node killed just after the book opened, and then with its command killed | Of twelve old passes, all and then five still worked at the cut. All got 401 within 2 s of the node serving, with no repeat. The repeat gave the new built-in credentials, and the new passes worked |
| A limit of 256 flights at three nodes, with 24 filings at once. Each node in turn was paused, idle or with filings under way, and one was killed | All nine rounds ended with exactly 256. No cleared flight lacked its details, and no refused one was live |
| A bare majority of five made a `fallback` before the gate. Two went back to 6fd9596b after a kill, compacted, and one came forward again. Then all went back, and all forward | Every sampled flight of 4,100 kept its details, and each rival got 409. Both programs' audits passed. The old release leaves the file, and this one removes it at a later snapshot |

The new tests of the simulation, the disk, restores and holds passed 20 times each. No real node was made to fall back, since that takes a liar. The mark's proof was only read and simulated. A node with no member id counts toward no commit, so the hash that its mark keeps hides no promise.

| Tests | Reading |
|---|---|
| The three usage tests | Looser, and mended. All had moved to version 6, but a pool before the gate still has the old rule. Nothing showed there that an emergency or a drone in the air passes a dead node's hold, that a dry run ignores it, or that a filing clears once it lapses, even after a restart. They demand that again. Taking the emergency's right away before the gate fails only the new cases |
| The three restore tests | As strict. A closed book must now keep the old seal, and an open one must get a new seal by the duty alone. The known issue's demand is in `TestADroneKeepsItsPlaceWhereverARestoreIsCut` |
| Lone notices | They follow the new rule, and other tests still demand that a stop outlasts a restart. One test of safety has become a known issue: a majority that returns beside a successor founded with `--alone` clears the same sky. A lone successor that 6fd9596b founded loses that guard too once the old nodes upgrade, although nobody gave that word |
| `requireQuiet` | It passes over only the new alert of the time daemon, which depends on the machine. So no test of a real node shows that alert silent |
| The holders' and forks' known issues | Each is now an ordinary test of its case. The fork that stays a known issue keeps no fallback, and is otherwise the same run |
