# The backlog of a plain flood

## The problem

After five times the capacity from plain clients, the flood's operators wait long for 11 s. The target is 2 s, with a goodput of 90%.

## Whose backlog it is

**It is the client's, and most of it never reaches the node.** These are one second's attempts in `bench/targets plain-5:24`, four seconds after the flood, with 80,000 requests outstanding.

| The attempt | A second |
|---|---|
| Waited 2 s for one of the client's 4,000 connections, and was never sent | 33,000 |
| Was answered | 2,900 |
| Got 429 | 1,800 |

A flood of 6 s is 30 s of work, and the client repeats each request for 10 s. Its pool of connections serves the oldest first, so a new request waits behind the repeats until they give up. The node sees the same 4,500 requests a second during the flood and for 10 s after it. Real plain clients do the same, so the generator was left as it is.

The provider's other operators and emergencies were usual again within 1 s in all four such runs. Their p99 stayed at about 200 ms while the repeats lasted. With the nodes on two cores and not three, emergencies took 8 s.

## Options

Only an answer can take a request out of that queue. A 429 does so for as long as its `Retry-After` says, and that was always 1 s. Each figure is one run, on six cores of a shared machine, and nearly all are void. No answer was wrong.

| At five times | The flood is usual after, s | Its failures | Goodput, % | p99 during it, ms: emergencies; other operators |
|---|---|---|---|---|
| Before | 11; 10.75; over 11; 11 | 48,532 to 57,027 | 73; 81; 84; 88 | 179 to 246; 187 to 214 |
| Book each repeat at 500 a second for each processor, up to 2 minutes ahead, and hold no refusal that has a booking | **1.5** | **0** | **28** | **461; 977** |
| **Book up to 30 s ahead, and hold refusals as before** | Over 11 | 40,049 | 84 | 291; 262 |

| At twice | The flood is usual after, s | Its failures | Goodput, % | Capacity measured |
|---|---|---|---|---|
| Before | 9; 9.25; 6.25; 6.75 | 5,630; 6,993; 1,427; 1,997 | 67; 63; 83; 72 | 2,871 to 3,289 |
| **Book up to 30 s ahead** | 1.5; 3.5 | 0; 148 | 111; 81 | 2,638; 2,634 |

The last two runs measured a lower capacity, so their flood was about 15% smaller. One more pair had the same flood of 6,000 a second, while the machine was slow and cleared only 1,535 and 1,243. Both recovered after 10.25 s, with 10,000 failures before and 6,739 after. So the gain in recovery is not shown at an equal load.

[Quick refusals](quick-refusals.patch) meet the target of 2 s, and lost. The node then refused 16,000 requests a second, so bystanders and emergencies paid for the flooder's recovery. The flood's own requests waited for up to 110 s.

The booking that was kept costs no more refusals, and fewer requests failed with it in each comparison. It can end only a flood that is small enough for the node to see all of it. **Its price** is that a refused write of such a flood waits longer, up to 20 s in these runs, while the node has room. A write that states a basis is still told 1 s. So are reads, urgent requests, and an operator with under 50 refusals a second.

## What stands in the way

**At five times, the two targets exclude each other.** To be rid of 30 s of work in 8 s, a node must refuse 11,000 requests a second. In the profile of quick refusals, a request cost 30 µs outside its handler, of which 17 were the kernel's. So a handler that cost nothing would still take a third of a core, which is 11% of this pool's three. That is why a shorter path for refusals was not built.

Nor can a node hold refusals during a flood and hurry after it, since it cannot see the flood's end. An operator who needs a quick recovery should use a client package, or give new requests connections of their own.
