# A search of the standard's references shows one moment

## The problem

`airpact bench f3548 --duration 6s --round-trip 30ms --scale 0.3`, held to eight cores, now and then broke the rule `phantom`: a query showed a version of an intent that had never been near it. 280435f did so in one of three runs here, each of about 54,000 queries.

The index gives a query one moment, and so does the registry's table of envelopes. But they are two structures under two locks, and a command changes the index first. The search found an entry in the one, and looked its reference up in the other. That goes wrong in both directions:

| The search | Finds | Shows |
|---|---|---|
| Reads the index, and a whole command passes | The old plan | The new version, which is elsewhere |
| Runs between a command's two changes | The new plan | The old version, which was elsewhere |

Only the first had been guessed from reading. `TestASearchDuringAMoveShowsOnlyAVersionThatWasThere` stops a command between its changes, and shows the second.

## Could it leave one out?

| Reader | Before the fix |
|---|---|
| A query | No case was found by reading. It has one area, and a reference that stays there is in the envelopes at whatever moment they are read |
| A key or a conflict, in the log | No. It runs in the ordered step |
| A costly key, which the proposer checks on its own copy | It has several areas, which are searched in turn, so it could miss a reference that moved from a later one to an earlier. No verdict went wrong by that, since the log then checks all that was granted after the proposer's cursor. It could list a missing reference that was not near |

`TestASearchShowsAllThatWasThereAtOneMoment` applies commands at every pause of a search of two areas, and demands the answer of one of the states that it passed through. The old search failed at the first seed.

## Options

Only the last two were built.

| Option | Why not |
|---|---|
| Test each reference against the area again once it is resolved | It ends phantoms, but the answer is still a mixture of moments, and a dropped hit can be a reference that was there all the time |
| Hold off commands for a whole search | A query of 2,500 km² would stall the log |
| Search again if any command came | A wide search in a busy pool never ends |
| Freeze both structures | The spatial indexes cannot be copied cheaply, so every query would be a scan |
| Keep a trail of touched ids, and read those again under a lock that each command holds | It was right. But readers who wait out one command get the lock before the next, which must then wait until each has been scheduled. That is from how `sync.RWMutex` works: the machine was too loaded to measure it |
| **Have each command leave what it touched in the trail** | Chosen |

The loose search is right about whatever was not touched, so a reader corrects it by the commands that came meanwhile, and waits only for the one in progress. No command waits for a reader. Each pays one small allocation, and, while anyone is reading, a few look-ups for each entry that it changed.

Each of the two built designs then gave no wrong answer in ten runs of that benchmark. Other work shared the cores, so two runs of the first and one of the second had failed requests, the first of them a 429, and the latencies say nothing.

A read by id follows the same trail, since a stray flight's state and its OVN are also in two places. A subscription that is deleted between two reads is now left out, where it showed a `notification_index` of 0. That one is from reading, and has no test. The provider's count of each subject's sky asks only for a manager's name, and follows no trail, so that it can never wait for the ordered step.
