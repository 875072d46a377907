# A backup's age comes from the store

**The problem.** The age was the time since the last put that returned. Independent testing of 34ed3f93 showed two ways in which it read 1 s while a restore would lose hours: a folder that was unmounted for 8 s, and a book whose disks were put back.

**The rule.** A run counts only while `chainsOf`, the function by which `Fetch` chooses, finds a chain to the run's last object in a list of the store. If the run's whole book had landed and there is no such chain, the age falls back to what the list does give, and the node begins a new run. If the store cannot be listed, the age grows.

| Option | Requests of a node in a minute, with a day's objects | Outcome |
|---|---|---|
| List the whole store each minute | 87 more | A hole can hide for a minute |
| List the node's run after each object | 580 more | Too dear |
| **List the run each minute, and ask after each object for the one before** | 49 more, beside 20 puts | Kept. An emptied or swapped store shows within 3 s, and one deleted object within a minute |
| Read the objects back | | A node has no private key, and its credential need not read |

The figures are counted from 28,800 objects and 1,000 to a page, not measured. The question for one object decides nothing by itself, since pruning deletes objects too. It only brings the list forward.

**Mending.** A whole book in the same run would do, but one may be on its way already and the two would race. A new run reuses the path that a lost tail takes.

**A book that went back.** Three signs were considered. Reaches that disagree with positions need clocks, which can be set back. Listing before the run opens delays the opening by some 87 requests, and a rolling restart needs it at once. So the node lists beside the run, then makes a write, and compares its position with the furthest in the list. If the store is further on, the book gets a new name. If the book overtakes its lost future before any list succeeds, no rename happens, and `Fetch` then prefers the new runs anyway.

**What is left.** A node cannot see that an object was altered. While a mount point is bare, the new run lands on the node's own disk and counts, so the manual says to name a folder below it. After all nodes were down together, nothing new is safe until a whole book lands, because the writes since the last object are in no tail. The age says so.
