# Notification indices: counted beside the log, hashed an epoch late

F3548 gives each subscription an index that rises by exactly one for every change in its area, the same at every DSS. InterUSS's DSS updates all matching subscriptions inside the write, so subscribers stall writers. Here native changes count too, 10,000 subscriptions may cost native writers 10%, and all state must be under the cosigned hash, or a rival's snapshot could carry any counts.

## Options

`go test ./internal/f3548/registry -run - -bench NativeStep -benchtime 3000x -count 2` times the ordered step of a native commit that concerns every subscription. Both runs are shown. All figures here are from a shared 32-core VM with a load average of 27 to 170.

| Counting | Subscriptions | p50, µs | p99, µs |
|---|---|---|---|
| In the ordered step | 0 | 5.8, 5.4 | 30, 28 |
| In the ordered step | 10,000 | 44, 42 | 105, 81 |
| **Beside it** | 0 | 12.2, 6.4 | 39, 35 |
| **Beside it** | 10,000 | 6.7, 6.7 | 31, 27 |

Counting in order would cap the whole pool near 23,000 changes a second, and the cap would fall with each subscription. The benchmark keeps both ways.

Counting on another goroutine leaves the hash: taking it would wait for that goroutine every second. So the hashed state is the table of one to two epochs ago (16,384 events each), plus the events since. A restored node can check both, and plays the events again.

Two designs were dropped on paper. Leaving counts out of the hash makes them unverifiable. Hashing late counts of the *present* subscriptions fails because a restored node cannot recount those deleted since; that is why the start and end of a subscription are events in the same list.

## Finding the subscriptions

At first each change read the whole table: 0.57 of a core over 15 nodes, in bursts of 128 changes and 3 ms that writers waited behind. Subscriptions are now found through nested boxes, and one provider's on nearly the same area (to 150 m) form a crowd. A change that meets what all of a crowd have in common adds to one shared counter; one at its fringe reads the members. That takes 0.04 of a core (2b07a39). The hashed table and its order are as before, so it needed no edition. `space` indexes plans, and the tally has only boxes.

Writing 2,000 ids into each notification was then the largest cost. Keeping each URL's last text cut sending from 0.26 to 0.10 of a core (aca071b).

Ordinary p99 in ms, in 10 s runs on an otherwise idle 32-vCPU VM:

| Build | `peak` | `f3548-fanout` |
|---|---|---|
| e0d7a23 | 8.9, 11.0, 8.5 | 15.2, 12.3, 10.9 |
| After | 9.7, 8.4, 8.1 | 10.3, 9.6, 8.9 |

The rise is now 6 to 15%, where it was 12 to 71%.

## End to end, with the flat table

`airpact bench peak` and `f3548-fanout`, alternately, with `--nodes 1 --queries 0 --subscriptions 0 --duration 15s`. Ordinary plans' waits in ms, without and with the subscriptions. About 12,500 notifications of 2,000 subscriptions each arrived in every run, with no gap.

| Seed | p50 | p99 | Load average |
|---|---|---|---|
| 11 | 2.9, 3.6 | 11.4, 17.0 | 88, 79 |
| 12 | 4.1, 5.9 | 20.1, 27.9 | 87, 125 |
| 13 | 3.5, 5.6 | 13.0, 35.6 | 167, 146 |
| 21 | 3.6, 3.0 | 13.7, 12.4 | 28, 31 |
| 22 | 3.8, 3.4 | 17.5, 14.4 | 34, 40 |
| 23 | 3.4, 3.7 | 11.1, 19.5 | 40, 34 |
| 24 | 4.3, 3.9 | 19.7, 15.8 | 41, 48 |
| 25 | 4.0, 3.8 | 22.4, 13.6 | 50, 63 |

The first three were worse every time, on an overloaded machine and before 5941ab7 removed an allocation for each notice. The last five show no slowdown (median p99 17.5 without, 14.4 with), but their spread is far wider than 10%, so they do not prove the bound. The five nodes used about one more core in all, before and after that change.

## Thousands of different subscriptions over one place

Crowds did nothing for 20,000 subscriptions with different boxes and times over one hub. Each change there took 0.5 to 0.6 ms, and [larger crowds did not help](bugs/many-small-subscriptions-at-a-hub.md).

| Option | Verdict |
|---|---|
| A default limit for each subject | Not built. A busy area must carry 10,000, and a provider has many subjects |
| A tree of scopes, with a shared counter at each branch | Not built. A scope has six bounds, so a change cuts through thousands of branches |
| **Count 512 changes at once** | Chosen. It changes no count, hash or format |

A change that would touch over 128 of one provider's crowds and rows is put in that provider's arrears. When there are 512, they are sorted by each bound, with a running set of bits. Each subscription then takes seven look-ups, and counts the bits that all have. One that is read, changed or ended in between goes through the arrears by itself, so such events cannot force a count of all.

`BenchmarkAChangeAtACrowdedHub` went from about 550 µs to 36, on a busy machine. The subscriber's own nodes must still list everyone whom they notify, so there a change costs as much as before. That cost is the subscriber's own.
