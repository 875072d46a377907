# A manual of the pool that a newcomer can act on

## The problem

Eight pages of the reference had 24,700 words, and the seven pages of design 12,500. The whole manual may have 50,000. Like [the reference to the API](reference-for-newcomers.md), they had gained a clause with each fix, such as "One from before an outage contradicts nothing, once two providers have restarted or paused since".

## Options

| Option | Result |
|---|---|
| Tighten the sentences | Not tried again, since that made the riddles |
| Drop the design pages | Rejected. Alarms and errors send their readers to steps in them |
| Write each page afresh, with a case before each rule | Chosen: about 10,200 words of reference, and 5,100 of design |

## What stayed, and where the rest went

The promises, their budget and their tests stayed word for word. So did the signed bytes, which an outsider needs to check a receipt. Every alert, alarm and wait kept its row.

- Byte layouts and the list of a node's files went to a `layouts.go` in each package that writes them.
- Flags, commands and scenarios were left to `--help`, which already described them.
- Limits and reasons that only a developer needs are below, as they stood.
- Other corner cases were left to the code and its tests. The old pages are in the history, at dc82cfa3.

The cost is that the manual no longer predicts every verdict, least of all through the F3548 API and while clocks disagree.

## The index's times and limits

| Time | Its job | How it moves |
|---|---|---|
| *Pool time* | Reservations expire by it | At the pace of the second-fastest stopwatch, and never past a majority's clocks. It leaps only to a time that four providers of five read. It goes back only by an amendment |
| *Run time* | Lifetimes and rates are counted in it | At the same pace, but it gains at most 2 s from a leap or an outage, and never goes back |
| *The soonest possible time* | Reports and plans are too old by it, drones are overdue by it, and hazards start at it | It is the slowest running clock, but no earlier than what stopwatches or four clocks have shown, and no later than the present |
| *The present* | History, and how far ahead a plan may start | It is the middle one of the running clocks, or what the stopwatches have measured if that is later. A clock that is set ahead under a running node does not count, if four clocks had agreed with it before, or two that four had agreed with. It goes back when fast clocks are corrected, and frees nothing |
| *The latest possible time* | A clearance allows for it, no credential outlives it, and a hazard's life counts from it | It is the latest clock that no majority contradicts. A clearance also allows for its own node's clock |

In a pool of another size, a leap takes one provider more than a majority. In a pool of up to four, a majority is enough.

A pool that was switched off resumes by itself. If only three providers are back, it clears flights as usual, but pool time trails by the outage until a fourth is. Old reservations keep their quota meanwhile, and nodes raise the alarm `clock`. The same holds while two clocks are slow after an outage.

While the soonest and the latest possible time differ, a credential that has expired by the latest gets 503. With only three providers up, one clock that starts fast is enough for that. One that is set ahead under a running node, while two others run on unbroken, is a *lone step*. It counts against credentials only at its own node. A plan waits for it only where that meets an F3548 intent in the air, or a place from before the step.

While clocks disagree, the pool takes the answer that is harmless whichever is right. A hazard is stretched to the latest possible time, by up to a day, and is cut back once the clocks agree. Custody passes only by a time that stopwatches or a majority's clocks have reached. So with three providers up after an outage, one slow clock delays handoffs, and their flights show `handoff_overdue`. Before pool version 6, custody goes by the present, and a hazard by the latest time that two clocks read.

Any one running clock may vouch for a report's date, up to a day past the present.

When a time leaps or goes back, drones keep their places, and their hazards are drawn afresh.

A reading counts for about a second. One from before an outage contradicts nothing, once two providers have restarted or paused since. A node that has just started answers 503 to writes, and to credentials that can expire, until a majority has been heard again. That takes about a second, and at most 3 s once the log moves. If it leads its book, it holds writes for that long instead.

### Unset clocks

On Linux, from pool version 5, a reading says whether its clock is *synced*: the kernel has a time daemon's word that it is within 2 s. A clock is *unset* if it is not synced, and its provider's was within the last day of run time. That is so after a boot or a step by hand, until the daemon has set it. NTPsec up to 1.2.4, and old releases of ntpd, give that word as they start, with an error of 16 µs. A node does not believe that one.

- An unset clock counts toward no leap of pool time. After an outage, old sky is freed once four clocks that are not unset agree.
- It does not contradict a synced clock that reads later. For the present it follows the synced clocks, if two providers have one.
- One that restarts fast has made a lone step.
- The present follows a step ahead that a majority's synced clocks have made, as after a pause of their virtual machines. A stopwatch itself counts the time for which its machine was suspended.

A provider with no time daemon is never unset, and its clock counts as usual.

### Limits

Geometry has the limits on shapes.

| What | Limit |
|---|---|
| Start of a plan; its end | 31 days ahead; 366 days ahead. Standard references and restrictions are exempt |
| Departure window | 24 hours, and volumes × window ÷ shortest volume's duration at most 2,097,152 |
| Entries that one reservation overlaps; tokens in a key | 65,536; 262,144 |
| A flight's declared hazard | 15 volumes and one round the drone, within 5 km of the flight or its drone, ending within 10 minutes |
| The search for one plan's overlaps | 1 s of work |
| Claims; closures | 256 of each for a provider |
| An amendment | 2 MiB |

### Costly plans

Commands are judged one after another, so a long search for overlaps would hold up everyone. Each search is therefore metered, in units that are the same on every node. A commit gets about 0.15 ms free, plus a little for each volume and vertex. It may draw 3 ms more from its provider's budget of 60 ms a second.

Every node searches in the background for a plan that needs more, and it is judged exactly once a majority have finished. Only its own request waits, for four rounds and twice the search's time. A provider's searches share half a core at each node: higher priorities go first, for up to 1.5 s each, and then short ones before long ones. A provider may have 16 such searches at once, of 1 MiB in all. One that cannot finish by the request's deadline gives 429, and changes nothing. If the search itself is over 1 s of work, a repeat would fare no better, so it gives 400: file the flight in smaller parts.

Comparing a plan with a closed region has a limit too. Past it, the plan is kept out wherever a volume's box meets the region's.

### Tolls

Every command also pays a *toll* by its size, before any node decodes its costly parts. A provider has two accounts, which refill with pool time. A request that would wait too long for them gets 429.

| Account | A provider has |
|---|---|
| Every command | About 40,000 ordinary flights a second, with 0.3 s of them saved up. A standard intent counts double |
| Polygons of over 24 corners, long keys and changes of the charter | 120 ms of work a second, which is about 15 polygons of 10,000 corners |

### Shares of the log

The leader also measures what each provider's commands really cost. It appends at most one second of that work a second for each provider, which is about 60,000 ordinary flights. The rest wait while other providers' commands pass them. A leader that gives its own provider over twice its share loses the lead. Likewise, a node lets one operator have only 6 ms of costly searches in the log at once, apart from urgent ones.

## The bounds on a liar

| It can | Bound |
|---|---|
| As leader, read a rival's request and take that sky first | Its quotas |
| As leader, delay a rival's writes | About 1 s, or longer on a slow pool, before it is replaced |
| As leader, take the id of a rival's raw reservation or standard reference before its first use | Not a flight's id, nor any that bears the rival's brand |
| Book sky that it does not need, or use its highest priority without cause | Its `quotas` and `max_priority` |
| Close its own region, or publish restrictions for an authority that acts through it | The charter |
| Declare a flight in its custody off nominal, keep back a report that it was sent, or give a false position for a drone that has shown it its pass and not signed | Within 5 km of the flight. It cannot withdraw the owner's hazard. A known issue breaks both |
| Slow the others by flooding | See promise 11. A flood of the network itself is out of scope |
| Put unsigned entries in the log | Nodes skip them and raise `bad_batch`. An honest leader soon checks what it is sent, and one that goes on loses the lead |
| Acknowledge entries that it has not stored | It is then one of the two failures that the pool survives |
| While one other provider is down, force the `majority` tier or make each clearance wait | About 500 ms each, and one election every 30 s |
| Refuse to certify a removal that needs it to | Clearances wait for 10 s, and the pool then forfeits the tier |
| Stop the pool while two others are down | Until one returns |
| Block the restart after a power loss everywhere, or keep it at the `majority` tier | The others can cut it off and use `--trust-disk` |
| Keep a silent rival's seat from being vacated | A power loss then waits for that rival |
| As leader, vacate a rival's seat after it is back | Once for each silence of three minutes. The rival claims its seat again |
| Delay a node that is catching up, or needs a snapshot | 10 s each time that the node picks it, or every other turn of a long transfer |
| Take the name of a rival's retired node, which that rival's book may need | Until a majority removes it |
| See where and when every drone will fly | That is what the index is for |
| Lie to its own operators, or fly outside its clearances | A receipt exposes a false clearance. Airpact does not see the sky |

- A liar cannot draw a third honest seat into one zone. It can hide its own seat beside two others, so that the loss of that zone stops the pool while status says that the seats are spread.
- It can halt the spreading by seeming to be down, or as leader by ignoring the heirs' claims. The alarm `zones` then rises.
- By changing its story it can have each rival move its seat once a minute.
- As leader it can keep a rival's claim, log it once another provider is down, and withhold its own acknowledgement. The pool then stops until that provider returns. A restart of any seat gives it such a claim, and so does a false zone.

Honest mistakes count too. If one provider of five mixes up its three zones' names, about one loss of a zone in six stops the pool.

A seat moves when a sibling takes it, when its node returns from a reboot, and when it is vacated or taken back. While the other four providers are up, the move is certified at once. Otherwise a bare majority moves it, and a liar could hide that from the rest, so that the provider voted on two branches. Flights are cleared all the same, but some seats then do not count toward certifying, and answers may say `majority` with four providers up:

| After | This does not count | Until a count without it has certified the change, or |
|---|---|---|
| A move on a bare majority | The new holder | All its provider's nodes have followed the move. In a count of all five, those that have held the seat are enough |
| A move that a change of leader dropped | The provider whose seat would have moved, beside a seat that had held the move | All its nodes have followed the new leader |
| An admission on a bare majority | The newcomer. A second gets no seat meanwhile | |

After a removal on a bare majority, certifying takes as many seats as before. If too few remain for that, the pool forfeits the tier, since it looks just like one side of a cut on which a liar has helped each side to remove the other.

A provider cannot vouch for its nodes just after one has rebooted or lost its disk, or after a change of the charter. Its seat then counts only in a count of all five. A seat whose vacancy was certified stands in for one that does not count. So if a seat's machine reboots within three minutes of another provider's going down, answers say `majority` until that provider returns or is removed. And if two seats' machines fail together and one stays dead, they do until it is retired. Its provider's status names it.

The guarantee holds against a liar and one honest provider that loses disks, or retires a seat which is cut off and still running. It does not hold against two such providers.

## The standard's corners

| Case | Rule |
|---|---|
| Nonconforming, Contingent | It needs no key. Volumes that repeat cleared ones stay a reservation, and the rest are a hazard, within the limits. A return to Accepted or Activated takes both tests |
| A new intent that is off nominal | It is all hazard. It may cover 9 km² within a square of 20 km, and must end within an hour. It counts as never activated, so quotas and limits bind it, and a suspended subject gets 403 |
| An off-nominal volume ends before its intent, with no new version | Each off-nominal volume is then kept as a hazard for five minutes past its end. A later off-nominal version frees it only if it has a new volume that has begun |
| Something comes over an intent | It may keep the overlap, and not enlarge it, only if it was cleared as Activated and the write is not Accepted |
| Activated, with a `subscription_id` | That subscription must notify for operational intents, and go on doing so |
| A region closes | An intent may still be written with the volumes that it holds, or with less of their time or height |
| Constraint | It is a restriction, so its provider must vouch for an authority in the charter. In a local pool, the first provider does |
| A mark of Down | It counts only if it came through the manager's own provider, or one that acts for an authority. Only an arbiter of the provider that made it can lift it. Reading another USS's availability by name gives the last mark, or Down if a mark counts for your own provider's USS of that name |
| Manager marked Down | Its intents still block. Their OVNs are waived for plans that pass near them, but never for one that overlaps them |
| Its own writes | It gets 412 if it writes an Accepted or Activated intent, or deletes one. It may still go off nominal, and its provider may cancel for it |
| End time passed | An Accepted intent or a constraint is removed, with its implicit subscription. Any other intent keeps its last volumes as a hazard for five minutes more, which queries list and keys need under its old `time_end`. It can be updated meanwhile. Delete it once it has landed, which subscribers are told of as usual |
| Start time passed | A plan that conflicts only in the past is granted from now on, and its `time_start` says so. An off-nominal write loses the volumes that are over |
| A subscription is written with no `time_start` | It starts now, even if it had another start |
| An intent leaves an implicit subscription | The subscription shrinks to the intents that remain, if they are 256 or fewer |
| An id that another provider has used | 403, even after that reference has gone: see ids |

### Taking turns

Writers that keep making each other's keys stale are given turns, at any node of any provider. A client need only try again at once after a 409, **with the same id**.

- A write joins a line when its key is refused twice running, or once where there is a line already. Managers get equal shares of the turns.
- Its 409 is kept back until it is next, for up to 2 s, and lists what the key lacks by then. Its manager's queries of that sky then wait for its turn to begin, for up to half a turn.
- A turn ends with the commit, or after 250 ms and eight of the charter's round trips. Meanwhile other intents of priority 0 nearby wait.
- A higher priority, an off-nominal state, a constraint, a deletion and a native flight never wait. So the key may still go stale, and is checked as always.
- A manager may waste three whole turns, and then one in 30 s. A provider may waste twice that. Beyond it they get no turns.
- A plan over 10 km across gets its turn only for up to 10 km round the newest reference that its key lacked, and a provider has at most 64 writes in line.

Intents that all need each other's OVNs commit one at a time, so their rate is at most one for each write's round trips.

To learn a priority, the provider's own node reads the intent's details after it has answered the write, if the host is in that provider's `notification_hosts`. If the priority is still unknown after a second or two, as after a 504 or a restart, the node that sends the provider's notifications tries too. Each tries for about 100 s, for up to 1,024 of a manager's intents at a time, and until one succeeds nothing outranks the intent. Failures raise `AirpactPriorities`. The priority stays unknown until the next write if:

- it is above the provider's highest; or
- the intent has gone off nominal, or keeps an overlap with a flight whose priority is no higher than the one that its details now give.

An intent whose priority is learned may give another with any write. So a flight that keeps an overlap with it may not lower its own priority to the intent's or below, nor lower it at all while the intent's is unknown. Neither of the two may then start or stop declaring its priority, unless it is the lower and stays so.

Standard clients notify each other, as the standard says. For native changes, one node of the **subscriber's** provider does it:

- It posts only to hosts in that provider's `notification_hosts`, and follows no redirect.
- Each URL has one queue of 1,024, whichever managers use it, sent in order, with three tries each. What fails, overflows or waits 30 s stays owed. Only a 2xx, or the standard's refusals 400, 403 and 409, settle a post.
- A URL is owed one post for each reference, which says what stands when it is sent. It is tried between fresh posts, with pauses of up to 10 s, until it is answered or its reference or subscription is over. A manager can be owed about 120,000.
- After a snapshot, a node works out what is owed from the present state. From pool version 5 so does a sibling that takes over, starting from the progress that the book gets each second, which lists the latest 256 withdrawals that may be owed. Every node also remembers the latest 65,536 withdrawals and moves that it has seen. Such posts bear the subscription's present `notification_index`, and may repeat earlier ones. They include every flight that has strayed, and after a snapshot any intent that has gone, whoever deleted it.
- The node confirms with its siblings that it has not been replaced, at most 0.1 s before a post. A post that is already on its way can still arrive after the next node's first, so ignore one whose `notification_index` is lower than the last for the same reference.
- It also tells of an intent that its own provider has cancelled, or that ends when a removed provider's sky is freed.
- From pool version 5 it tells of sky that an intent keeps past its end. The post has the intent's own version and OVN, with that sky added to its volumes.
- Each manager's posts take their own turns, as costly work, and go to at most 1,024 URLs at a time. A manager with many URLs delays only its own notifications.
- A gap in `notification_index` shows a loss: query again. After a fork, every index skips a number above any that the undone branch used. So it does if a node fetches a snapshot before all that it had applied is certified. `airpact_f3548_notifications_total` counts the outcomes, and a loss, a failed post or a host that is not listed raises `AirpactNotifications`.

### When a fork undoes a reference

While two providers of five are down, a lying provider can undo a write. The manager's provider then posts a notification to that write's own `uss_base_url`, if the host is listed. It may come more than once.

| Undone | The post has | The USS should |
|---|---|---|
| A write or deletion of a reference | The version that stands, or none if the reference has gone | Read it from the DSS, and write it again or land the drone |
| A write or deletion of a subscription | The subscription's id as that of a deleted reference, and a gap in its index | Read the subscription, write it again, and query its area |

The post is tried until it is answered or the lost write's time is over. The node also logs the id and raises `AirpactNotifications`, since software that takes news only from a reference's manager refuses the post.

From pool version 6, the provider's book notes each answer that only a bare majority holds before it is given, so the news outlasts restarts. If the book has no majority then, the write gets 504. An off-nominal write, a deletion and a manager's read are answered within a second all the same, and their notes wait in the node's memory. Without a note, only the write of a reference is told, by the nodes that applied it and have not restarted. An undone mark of availability is not told.

### Limits of the standard's API

| | |
|---|---|
| An outline | 2,500 km²; a constraint's 10,000 km². More is 413, or 400 in a subscription's write |
| Results of a query, or missing OVNs | 10,000; more is 413. So is a key that is too costly to check even for what has changed during the request |
| Subscriptions | 20,000 for each provider, implicit ones included, and among them 2,000 different areas over 10 km across; an explicit one lasts 24 hours. Intents that are not Accepted have a tenth more, and replacing one takes no more room. With no room left, an off-nominal write is granted and keeps the subscription that it had, if any |
| A subject's intents | 5,000 km²·h, which its provider can change; more is 403. While the provider's book has no majority, Accepted and Activated intents and constraints get 503 |
| An off-nominal intent's new volumes | Within 5 km of the box round the last cleared volumes, starting at most an hour before them, and ending within an hour of their end or of now. All but one, of up to 3 km across, start within 2 km of that box, plus 30 m for each second off nominal. No quota refuses an activated intent that has begun up to 4 KiB of them. Its subject's limit and suspension apply to such an intent only if it takes over 100 km²·h more than its plan. Any other intent also gets 403 for more sky if its subject would then hold over twice its limit and 100 km²·h, or, while suspended, over 100 km²·h off nominal. Each node counts only its own writes that are under way |
| Availabilities that one provider sets | 1,000 |
| A base URL | 512 bytes; `https`, unless on loopback |

## How the generator sends

The peak's plans, cancellations and queries are encoded before the timing starts. They and the drones' reports go through a sender that keeps its connections and allocates nothing. It behaves as the Go client does: it uses the compact encoding, picks nodes by the same rule, names and repeats its writes, and gathers an operator's queries for up to 1 ms. It does not fetch the later pages of a refusal.

- One of those requests in twenty goes through the Go client itself. They count in their classes, and again in the table "via the Go client". `--via-client 1` sends all of them that way, for a third to a half more processor time.
- Everything else goes through the Go client, and so does all of `airpact chaos`.
- `--client plain` sends each request by itself, as JSON, to the provider's nodes in turn. It waits for a connection in the order of arrival, for up to 2 s an attempt. Nodes of v0.3.0 and earlier need that.
- `--events` picks the form of subscribers' streams: `json`, `compact`, `binary`, `notices` (in binary) or `json-notices`. The default is `compact`, or `json` for a plain client. Every form is checked.

Answers and events are copied to memory as bytes, and read after the run. That takes about 2 kB a request at scale 1, and more with `--client plain`. To keep its own pauses out of the waits, the generator collects no garbage until it holds half of the machine's memory, or 16 GiB. `GOMEMLIMIT` lowers that. Once unread answers fill half of that, the oldest are read in the background, and the result says how many MB those were.

While it sends, the generator raises its own priority by 15, and so do the proxies, so that they do not wait for the processors of nodes on the same machine. That needs Linux, and root or `CAP_SYS_NICE`. The JSON says whether it could, in `generator_went_first`. Without that right, give it cores of its own with `--node-cores`.

A busy generator looks at its event streams once a millisecond, which may add that much to a delivery. Answers are read as they come.

## The faults

| `--faults` | What happens |
|---|---|
| `kill`, `stop`, `pause` | SIGKILL of up to three nodes; SIGTERM of one; SIGSTOP of up to three, or of a provider |
| `providers` | Up to three whole providers are killed, or lose power |
| `power` | Every node is killed and loses its mark |
| `partition`, `one-way`, `partial` | Links go silent both ways, one way, or except through a third provider |
| `link` | Two providers, or two nodes, are cut apart one way or both, and all others reach both |
| `delay` | Some nodes' messages take 5 to 800 ms longer |
| `clock`, `clock-relay` | One or two providers' clocks jump by 3 s to a year; three providers' are wrong in turn |
| `charter`, `replace` | A quota is amended or a key replaced; a node is replaced by an empty one |
| `restore` | A provider's backup is sent to its running book, which must refuse it. Every node ships its book through all faults. When the load has ended, one provider loses every disk while it clears more flights. Its restore is cut short by a crash, and then repeated. A restore from the store must then have every flight from before the time that it names. Its F3548 subjects must then wait to be confirmed |
| `disk-error` | Disks fail their reads, writes or syncs, hang, or are slow |
| `wipe`, `rollback`, `bit-flip` | One node each of up to two providers has its data erased, replaced by an older copy, or damaged |
| `rot` | Every node of one provider, or of all, has a bit flipped in a different place |
| `seat-move` | A seat is killed. As it moves, its heir or the leader is killed, and the old seat returns |
| `snapshot` | A node is killed while it writes a snapshot or catches up |
| `mirrors` | Five former seats are wiped or rolled back, and left alone with each other |
| `amnesia` | A seat of a bare majority is rolled back, and left alone with the providers that never saw its last flights |
| `book-outage` | One node of a provider stays down. One or both of its siblings reboot, one perhaps on an old or empty disk, and must clear flights again |
| `book-amnesia` | Two nodes go on without the third. One of them is rolled back, and left alone with that third |
| `one-provider` | One provider fails alone for 3 s, and every answer must be `certified` |
| `bare-majority` | Two providers are killed, paused or cut off for 3 s, and no new answer may be `certified` |
| `seat-lost` | Power fails everywhere and one seat stays down for 5 s, half the time beside every old index that the budget allows. Otherwise it returns with an empty index. The pool must then resume |
| `away` | A provider is killed for up to 8 s, and returns once two others are down. The three must resume |
| `standby`, only if named | Two providers move to standby machines in an outage, from which one more seat stays away. They go back to their first machines, and meet only that seat |
| `bare-charter`, only if named | The charter is changed while two providers are killed, cut off one way, or have hung disks. The other three must clear flights |
| `zone`, only if named | Each provider's nth node is in zone n, and seats spread by themselves. A zone is killed, paused, cut off or wiped, mostly as a seat moves. Unless it held three seats, old or new, every other node must clear flights |
| `twins` | A seat is copied live, and two rivals are shown the copy. This makes its provider a liar |

While faults last, a node should clear flights if it was ready when the round began, is unharmed, and is in touch with most of its book and with a majority of unharmed seats that are in touch with each other. A round trip of over 200 ms counts as out of touch. Once the pool is healed, every node should.

A run fails if none of those nodes clears a probe for 9 s, or 15 s after twins, or any one of them for 20 s. Only *calm* time counts: each tenth of a second in which every running node gave its status and a file was synced without delay, as they had for the second before. A minority of nodes that have given no status for 5 s is not waited for. So a starved machine cannot fail a run by a stall, and may hide one. A round gives up waiting after 45 s, and says so.

## The checker's rules

| Rule | Broken when |
|---|---|
| durable, visible | An answer leaves out a flight that must have been there, for good or for a while |
| fresh | An answer shows a version that must have been replaced or removed |
| phantom | An answer shows what no request can have made, such as one that got 409 or 503 |
| volumes | Volumes differ from those filed, but for the part that has passed, or a query does not show exactly those in its area |
| exclusive, priority | A flight is cleared or activated into an equal or higher priority, even if it was activated under an earlier plan; a flight in the air enlarges an overlap that it keeps |
| pads, outranking | An ordinary flight is cleared into a pad that was closed to it, or a refusal names a pad that cannot have been in its way; a plan outranks others past the default limits |
| proved | A raw commit is accepted without a token that it needs, or `missed` is wrong |
| all or none | A flight has only some of its volumes, or its legs do not span it in order |
| outlives its provider | A dead provider's reservation stops showing or blocking |
| no guessing | A node that is cut off answers a query, a dry run or a read of a flight, or gives a write a verdict, 412 and 428 included. Only a 410 is allowed, since a flight closes for good |
| keeps its sky | A plan is granted or activated where a drone is known to be, or a report gets 410 while one is watched and nobody has closed its flight |
| conformance | A report from the air is called conforming though its plan does not hold it at its `time`, or the reverse; or a drone that has only ever reported from inside its plan does so again, and its flight is not `activated` though that plan goes on; or a report from long before a landing raises an alarm; or a flight is called `activated` while its drone's latest report is from outside the plan, or after 70 s of silence |
| assurance | A node calls a flight `majority` after calling it `certified`, or while only one provider of a whole pool has a fault; a flight that a majority cleared is later gone without the flag `undone`; that flag is on a flight whose answers were all final, and which can have lost no alarm |
| private | An answer holds a rival's marker, a client shows a pass with which it could have signed, or an event names another's subscription |
| true refusal | A 409 lists nothing, something that does not block, or a drone's hazard that lasts over 15 minutes while no clock is fast; a drone in the air is refused its activation; a closed pad refuses a flight that has left it and not landed there again, has another, or has been postponed from it; a window had room |
| detours | A detour moves an end or a stop, passes its limits, is lower than what it replaces, hides a change, or is taken without leave; an offered one is blocked; a repeat is told of another, or of none |
| earliest slot, first come | A window's delay is longer than needed, or another alternative should have won; the slot went to a later request |
| linearizable, applied once, fenced | Porcupine finds no order of one flight's requests; a repeat took effect; a first try landed after its retry's verdict or a cancellation |
| details | Acknowledged details come back missing or as another plan's |
| unique tokens | A token stands for two versions, or a reservation id for two flights |
| flags | `flags` or `outranks` differ from the overlaps across priorities. One that is over need be no flag |
| custody | Custody passes before activation, before its leg, to a region not crossed, or backwards. No run sets pool time back |
| event order, once, gap, true | A stream, joined across reconnections, reorders, repeats, omits without `resync`, or invents |
| admitted | A request gets 401. Only requests with live credentials are recorded. A pass is excused if its activation said `majority` beside a liar, until the healed pool has shown that the activation stands |
| well formed | A status or a body is not in the interface |

Each rule has a test history that passes until one mistake is planted in it.

### Drones in the air

Each answered report from the air starts a watch on its position. So does one that gets 410 after an activated flight was cancelled or expired, for 55 minutes and with gaps of under nine, unless the run began before pool version 5.

The watch ends when the flight's end is asked for, after five minutes, or when a report of the same `source` with a later `time` is sent that may be logged and is near enough. A `parked` counts as later for 5 s. Near enough is within 1,160 m, and 150 m for each second, of a report that can have made the position's place, and also within the table's bound. The 160 m are the pool's rounding. Only the table applies to a place that may be doubted. A report with no fix ends no watch, and nor does a cancellation or a change of plan.

| The watched position | A later report is near enough within |
|---|---|
| Is on a track: the flight's reports so far began within 5 km of its plan, came in order, were all answered, and moved at up to 100 m/s | 1.5 km, and 150 m for each second |
| Is any other within 5 km of the plan | 3 km, and 150 m for each second, since it may share another report's place |
| Is any other | Any distance, since it may be a false first fix |

| During the watch | No other flight may be filed, changed or activated into the position |
|---|---|
| The drone's plan holds the position | For the moment of its answer, unless it has a higher priority |
| It does not, or the drone has been silent for 70 s | For any part of the next 70 s, at any priority |

A flight under way may keep a position that its plan already had. The checker has neither the provider's tiles nor the built-in sea level. So a height above one of those is watched only against volumes that hold it wherever that surface is: from -600 to 9,000 m for the ground, and from -110 to 90 m for the sea. The built-in loads send neither. An `accuracy_m` of over 15 m is watched at eight points of its edge, for the moment of each answer.

A silence counts only while at most one provider has a fault, and answers come at least every 1.5 s. Each share of a divided run goes by its own answers. It is not judged in a run with a liar or a declaration.

No report may be doubted while each of its source has followed the last by up to 500 m and 150 m/s. An older report may not bring back a flight that has kept to its plan and fallen silent.

### Beside a liar

A `certified` answer is held to every rule, whatever a liar does. A `majority` answer is too, unless it was given while a provider had twins. If any answer in such a time says `majority`, the other writes of that time count as having no outcome, and a request with no outcome that was sent earlier may land then too. A stream that was open then is judged again from its first event of a flight that was filed, or a plan that was changed, afterwards.

Every branch holds what was certified. So the queries and `majority` clearances of such a time are still judged by each flight that no such write has touched, and a version that any answer has called `certified` may not be undone. Its refusals, dry runs, other reads of flights, events and reports are not judged. Streams and drones are judged again after it.

A flight with only final answers may be flagged `undone` for a lost alarm, until a change of plan after the fork. That needs a report in the fork that was answered off nominal. One with no outcome will do only if the drone may have been outside its plan, overdue, or silent for 40 s. A report's answer has no tier, so the checker cannot tell whether that alarm was certified, or which side won.

### Limits

- Hazards, restrictions and regions' terms are not followed. A listed one must overlap the plan that it blocks, and must not admit it; a missing one goes unnoticed, so fault runs check these apart. In a run that makes any, within 10 km of a drone that has lately reported, or on a pool that others use, a window's delay that the history cannot explain is counted as not judged.
- F3548 exchanges and notifications are not recorded.
- A kept overlap's growth is sought at the middles of the two outlines, so a sliver goes unnoticed. A `majority` answer needs a cause only during the fault `one-provider`; the report counts the others.
- The search for one flight's order gives up after a minute, and that fails the run.
- A detour is known from the answers to its request. If no try had a verdict, the checker takes whatever a later read shows. A mission's route must give the volumes of the version whose token it bears.
- A route stands for the volumes that `POST /v1/route` gave for it earlier in the run. Heights that a refusal suggests, and plans that are given back, are not followed.
- A stream's gaps are judged up to its last event, and only for subscriptions whose area never changed. A `resync` is always accepted, even if the reader was not behind.
- Pool time is assumed to be at most 2 s ahead of the clients' clock. A flight that outstays its end is not an error.
- With several load machines, each judges one share of the ground for them all, and every time is widened by half of the skew of their clocks. A violation may then be counted in several shares. Such a run cannot have departure windows, alternatives, dry runs or raw reservations.

## Words of the code

| Term | Meaning |
|---|---|
| gate | The amendment that raises the pool version. Each book then passes one of its own |
| straggler | A node whose program lacks the pool version, and which has therefore stopped |
| mirror | A node that is not the seat. It follows the index, and serves operators |
| heir | The mirror to which a seat offers its place, so as to spread the seats over zones |
| vacant seat | The seat of a provider that has long been silent. No node holds it, and it counts as one that is down |
| credential | The secret that a caller sends as a bearer token |
| login | A credential that the provider's OpenID Connect issuer has signed |
| closed book | A book that replaces a lost one, and serves no operator until a restore has ended |
| committed | Of an entry of a log: a majority of seats have saved it, and nodes may apply it |
| snapshot | The state at one point of a log, which stands in for all that came before |
| lineage | One unbroken run of the index's log at a node. It ends when that node's index is replaced or rebuilt |
| draft | A flight's name and details as one attempt saved them in the book. It counts only while the index holds that plan |
| tombstone | The last version of a closed flight. The index keeps it until 10 s after its provider has copied it to the book's archive |
| watermark | The cursor up to which a book has archived its provider's tombstones |
| forfeit | The loss of the tier `certified`, by a pool that has removed too many providers while they were down |
| fallback | The last certified snapshot, which a node keeps while its later ones are not certified |
| present | The pool's best guess at the true time. It may go back, and frees nothing |
| run time | The pool's stopwatch, which stands still while the pool is off. Lifetimes are counted in it |
| detour | A route with some legs replaced, so that it goes round what blocks it |
| mission | A file that an autopilot flies. A flight's mission is its route as it was granted |
| raw reservation | A reservation with no flight, which a provider files with its own key |
| commit | The command that files or changes a reservation |
| dry run | A check of a plan that reserves nothing |
| clearance | The answer that a plan has been granted |
| alternative | Another plan that a flight would accept |
| edition | What a set of geozones holds between two changes, and the name by which an import replaces that |
| cover | A copy of a changed zone, which keeps its sky closed between two events or instalments of one edition |
| instalment | A few hundred of the writes of a large edition, which one command makes |
| sheaf | The staged zones of an edition of geozones, which close nothing until the index switches to them |
| booked | Of a place: its flight's plan is sure to hold it, so it blocks nothing more |
| source | Of a report: its sender's number for one device with one clock |
| lost | Of a source: it has a place, and has been silent for a minute while another reports |
| parked | Of a drone: on the ground and disarmed |
| fringe | The part of a place that holds a rough report's error |
| trail | What the index keeps of an activated flight that was cancelled or has expired, to take its drone's reports |
| lone step | One clock's jump ahead, which neither its stopwatch nor any other provider bears out |
| astray | Of a report: from the air, and outside the plan in space or in time |
| routine | Of a report: it would change nothing, so a busy node may shed it |
| registered pad | A small cylinder that a provider has kept for itself |
| way | Of a registered pad: a climb over it, and then one bearing at one height |
| linger | Of a plan: to block a rival's ways for long enough to be counted |
| holding | One version's stay in the sky, as history records it. A page has one minute's holdings |
| timeline | The steps of one flight |
| track | Where a flight's drone reported that it was. It is stored in *pieces* of about a minute |
| reach | The time before which a backup has all that was acknowledged |
| receipt | Providers' signatures on one version of a reservation |
| unset | Of a clock: its machine's time daemon has yet to set it, so the pool does not go by it |
| settled | Of a change: two providers have heard it, so history knows by when it took effect |
| subscription | A standing interest in an area, whose changes come as events |
| webhook | An operator's address, to which its provider posts its flights' states and flags |
| attempt | One command that a node proposes for a request. A request may need several |
| barrier | A wait until a node's copy shows all that was acknowledged before |
| parked call | A request that waits on a list for its barrier, with no goroutine |
| sweep | One look at all of a node's callers' sockets, for those that have something to read |
| entry | Of the index: one version of a reservation, restriction or hazard |
| ordered step | The applying of one command, which every later command waits for |
| survey | The index's search for all that a plan overlaps |
| fence | The index's memory of recent verdicts, by which it drops a command whose basis is older |
| toll | What a command costs its provider by its size, whatever its verdict |
| ticket | Lets every node survey a costly plan in the background, before it is judged |
| turn | At a hub, the time in which other standard intents wait for one whose key kept going stale |
| claim | A higher priority's hold on a place for one second, while it fetches the tokens that it missed |

## What checking against the code found

The table of formats still gave pool version 5's numbers as today's: index 5, standard 0x84 and book 3. Version 6 writes 6, 0x85 and 4. The rules of a commit also left out rivals' pads and the limits on outranking, although they said "if and only if".
