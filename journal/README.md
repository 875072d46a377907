# The journal

Each page records one decision: the problem, the options with their figures, and the wrong guesses. A page is of its time, so its figures, paths and names may be out of date. [The manual](../README.md#manual) says how Airpact works today. [bugs/](bugs/) has a short page on each bug.

| Status | Meaning |
|---|---|
| In force | The product follows this decision, though details may have moved on |
| Partly superseded | Some of it holds, and the named page replaces the rest |
| Superseded | The named page replaces it. Its rules may still replay old logs |
| Set aside | It was built in 0e65078e, and is yet to be carried over |
| Held back | It was carried over, and showed a fault that is not yet mended |
| Lost | It was built, and then taken out or dropped |
| Record | It is mainly a measurement or a review |

To learn the design, begin with [one-log](one-log.md), [fourth-vote](fourth-vote.md), [safe-return](safe-return.md), [three-times](three-times.md) and [a-drone-keeps-its-place](a-drone-keeps-its-place.md).

## The shared log

| Page | Subject | Status |
|---|---|---|
| [one-log](one-log.md) | One log for the pool, and not one for each region | In force |
| [direct-acknowledgements](direct-acknowledgements.md) | Every seat counts acknowledgements, which saves a trip | In force |
| [fresh-reads](fresh-reads.md) | A query proves itself fresh by asking the seats directly | In force |
| [message-pacing](message-pacing.md) | Only messages that a proposer waits for go at once | In force |
| [mesh](mesh.md) | How nodes keep their connections | In force |
| [bad-networks](bad-networks.md) | Spare connections for lossy links; slow leaders; planned restarts | Partly superseded by [real-packets](real-packets.md) and [handovers-and-rushes](handovers-and-rushes.md) |
| [real-packets](real-packets.md) | What real TCP does to the longest waits | In force |
| [handovers-and-rushes](handovers-and-rushes.md) | Shortening failovers, restarts and rushes of connections | In force |
| [catching-up](catching-up.md) | How a provider with empty disks catches up | In force |
| [feed-patience](feed-patience.md) | A node that is behind waits longer for a slow source | In force |
| [stalling-seats](stalling-seats.md) | How a node measures its stalls, and gives up the lead and its seat | In force |
| [restart](restart.md) | Making a restart's replay quick | In force |
| [far-flung-failover](far-flung-failover.md) | A quicker failover among distant providers | Lost |
| [three-reverted-changes](three-reverted-changes.md) | Why three changes to replication were taken out | Record |
| [replication-review](replication-review.md) | A fresh reading of replication, and its faults | Record |

## Disks and outages

| Page | Subject | Status |
|---|---|---|
| [safe-return](safe-return.md) | A node votes again only once its disk is proved current | In force |
| [safe-return-model](safe-return-model.md) | The model that checks that rule | In force |
| [one-history](one-history.md) | Empty disks never found a log again | In force |
| [pool-of-one](pool-of-one.md) | With one seat, an answer waits for a second disk | In force |
| [outages](outages.md) | Vacant seats, and other ways for an outage to end by itself | Partly superseded by [every-seat-answers](every-seat-answers.md) |
| [departed-seats](departed-seats.md) | Recovering without a seat that was just removed | In force |
| [witnesses](witnesses.md) | The first models of witnesses for outages | Superseded by [book-witness](book-witness.md) and [every-seat-answers](every-seat-answers.md) |
| [book-witness](book-witness.md) | The pool witnesses which nodes hold each book | In force |
| [stalling-holders](stalling-holders.md) | A book soon drops a node that keeps stalling, and what two holders cost | In force |
| [seat-witness](seat-witness.md) | Notices let the pool recover without a seat | Superseded by [every-seat-answers](every-seat-answers.md) |
| [book-notice](book-notice.md) | A book gives notice, and goes on without the pool | Lost |
| [witness-review](witness-review.md) | Attempts to break the two witnesses | Record |
| [safety-corners](safety-corners.md) | Rules for corners that were known only by argument | In force |
| [log-store](log-store.md) | The log is in segment files | In force |
| [one-sync](one-sync.md) | One sync for each append | In force |
| [damaged-disks](damaged-disks.md) | A damaged log is mended, and not thrown away | In force |
| [full-disks-and-upgrades](full-disks-and-upgrades.md) | The first trials of full disks and of upgrades | Record |
| [zones](zones.md) | Seats spread over zones, and a provider does not vote through two nodes | In force |
| [announced-heirs](announced-heirs.md) | An heir is announced before its claim, so that a handover cannot hold up a bare majority | In force |
| [every-seat-answers](every-seat-answers.md) | A recovery hears from every seat | In force |
| [stops-that-stay](stops-that-stay.md) | Vacant seats, departures, a removed liar and time daemons: four designs that were not safe | Record |
| [eight-stalled-seeds](eight-stalled-seeds.md) | Why eight seeds of the long simulation stalled | Record |
| [deleting-notices](deleting-notices.md) | The notices of pool version 4 are gone, and 89deb96 is kept apart | In force |

## Dishonest providers

| Page | Subject | Status |
|---|---|---|
| [fourth-vote](fourth-vote.md) | Four votes of five certify a clearance | In force |
| [defences](defences.md) | What stops each attempt of a liar, with its test | In force |
| [cost-of-trust](cost-of-trust.md) | What signatures and checkpoints cost | Record |
| [stale-reads-from-a-liar](stale-reads-from-a-liar.md) | A read that one liar cannot make stale | In force |
| [seats-on-two-branches](seats-on-two-branches.md) | A seat that moves is not counted on two branches | In force |
| [forgetful-providers](forgetful-providers.md) | Certifying beside a liar and a lost disk | In force |
| [removals-on-a-bare-majority](removals-on-a-bare-majority.md) | A pool that removes too many dead providers forfeits `certified` | In force |
| [two-notices](two-notices.md) | It takes two providers' notices to stop a pool | In force |
| [fallback-snapshot](fallback-snapshot.md) | A node keeps its last certified snapshot, to leave a fork's losing branch | In force |
| [undone-answers](undone-answers.md) | Operators are told when a `majority` answer is undone | In force |
| [undone-charters](undone-charters.md) | An undone change of the charter is proposed again | In force |
| [receipts-and-audit](receipts-and-audit.md) | Receipts, and the audit of a log | In force |
| [audits-and-departures](audits-and-departures.md) | An audit must prove that a log has its end | In force |
| [observers](observers.md) | Observers pull the log, and apply what a majority has signed | Lost |
| [ids](ids.md) | No rival can take a provider's ids | In force |
| [tolls](tolls.md) | Every command pays by its size | In force |
| [elections-under-overload](elections-under-overload.md) | Why an overloaded pool kept changing its leader | In force |
| [shares](shares.md) | The leader paces each provider by what its commands cost | In force |
| [no-rival-grounds-a-provider](no-rival-grounds-a-provider.md) | Pads, limits on outranking, and emergencies | In force |
| [which-side-stops](which-side-stops.md) | Which side of a split stops | In force |
| [answers-and-forks](answers-and-forks.md) | Every answer is certified, or is noted, or waits | In force |

## The index

| Page | Subject | Status |
|---|---|---|
| [exact-overlap](exact-overlap.md) | Overlap that is exact, and the same on every processor | In force |
| [spatial-index](spatial-index.md) | How volumes are found by place and time | In force |
| [splitting-the-state](splitting-the-state.md) | Pool time has its own package, and rules for drones see only an entry and the time | In force |
| [ordered-step](ordered-step.md) | Keeping short the step that every command waits for | In force |
| [bounded-search](bounded-search.md) | Searches are metered, and costly ones run in the background | In force |
| [packed-plans](packed-plans.md) | Smaller plans, on the wire and in memory | In force |
| [hub-windows](hub-windows.md) | Departure windows share a hub, in place of retries or a queue | In force |
| [alternatives](alternatives.md) | Several plans in one request; giving sky back | In force |
| [the-past-blocks-nobody](the-past-blocks-nobody.md) | Only a plan's future can refuse, delay or flag it | In force |
| [what-a-grant-covers](what-a-grant-covers.md) | What a pass, an admission or an end secret belongs to | In force |
| [regions-of-many-polygons](regions-of-many-polygons.md) | Regions of many polygons, and whose a shared place is | In force |
| [mirror-hints](mirror-hints.md) | Seats told their mirrors the verdicts, to save searches | Lost: the hints were removed |

## Time

| Page | Subject | Status |
|---|---|---|
| [three-times](three-times.md) | Any clock may start protection, but only stopwatches or four clocks end it | In force |
| [pool-time](pool-time.md) | Pool time that wrong clocks cannot run away with | Partly superseded by [three-times](three-times.md) |
| [what-time-it-is](what-time-it-is.md) | Sky is freed by the earliest time, and protected by the latest | Partly superseded by [three-times](three-times.md) |
| [judged-as-of-the-answer](judged-as-of-the-answer.md) | A command says how late it can be answered | In force |
| [unset-clocks](unset-clocks.md) | A machine says whether its clock has been set | In force |

## Drones in the air

| Page | Subject | Status |
|---|---|---|
| [a-drone-keeps-its-place](a-drone-keeps-its-place.md) | A drone keeps its place until it reports from later | In force |
| [cancelled-and-rough-drones](cancelled-and-rough-drones.md) | The sky of a cancelled drone, and of a rough position | Lost |
| [keeping-sky](keeping-sky.md) | One sighting and one alarm for each drone; kept overlaps; passes | Partly superseded by [a-drone-keeps-its-place](a-drone-keeps-its-place.md) |
| [where-a-drone-is](where-a-drone-is.md) | An earlier rule for where a drone is | Superseded by [a-drone-keeps-its-place](a-drone-keeps-its-place.md) |
| [sky-a-drone-may-be-in](sky-a-drone-may-be-in.md) | An earlier rule for the sky that a drone may be in | Superseded by [a-drone-keeps-its-place](a-drone-keeps-its-place.md) |
| [whom-a-hold-stops](whom-a-hold-stops.md) | Whom a drone's hold stopped, and what freed it | Superseded by [a-drone-keeps-its-place](a-drone-keeps-its-place.md) |
| [a-way-out-by-exits](a-way-out-by-exits.md) | A caught drone may leave or land | Lost |
| [handoff](handoff.md) | Custody and flags follow from the index, with no offer or acceptance | In force |
| [bulk-reports](bulk-reports.md) | Many drones' reports in one request | In force |
| [routine-reports](routine-reports.md) | Reports that change nothing cost little, and are shed first | In force |
| [crewed-traffic](crewed-traffic.md) | A crewed aircraft closes the sky ahead of it | Set aside |
| [mavlink](mavlink.md) | Turning an autopilot's telemetry into true reports | In force |
| [a-way-out](a-way-out.md) | A caught drone may leave or land | In force |
| [everywhere-a-drone-may-be](everywhere-a-drone-may-be.md) | Far, rough and cancelled drones | In force |
| [one-order-for-reports](one-order-for-reports.md) | A flight's reports have one order | In force, for each source |
| [sources-and-parked](sources-and-parked.md) | Only its own source frees a place, and a sender says when its drone is parked | In force |
| [last-landing](last-landing.md) | How the bridge told a flight's last landing | Superseded: the bridge ends no flight |
| [giving-back-doubles-memory](giving-back-doubles-memory.md) | What giving sky back costs in memory | Record |
| [source-records](source-records.md) | One record for each source, and one function that applies a report | In force |
| [up-or-down](up-or-down.md) | One answer to whether a drone is in the air, and what that excuses | In force |

## Routes and restrictions

| Page | Subject | Status |
|---|---|---|
| [route-containment](route-containment.md) | Reserving for whatever the autopilot may fly | In force |
| [route-pace](route-pace.md) | Timing volumes by the fastest and the slowest flight | In force |
| [route-landings](route-landings.md) | Landings that are not a plain column | In force |
| [route-slices](route-slices.md) | Where to cut a route into volumes | In force |
| [doubtful-files](doubtful-files.md) | Which doubtful files are refused | In force |
| [missions](missions.md) | A flight keeps its granted route, and gives it back | In force |
| [detours](detours.md) | The search for a way round, and what makes it safe | In force |
| [way-out-offered](way-out-offered.md) | A read offers a caught drone its way out, and a change takes it | In force |
| [answers-to-act-on](answers-to-act-on.md) | Saying how a position misses its plan, and which pad was granted | In force |
| [shifts](shifts.md) | Moving a day's flights at once | In force |
| [geozones](geozones.md) | Restrictions, and reading geozones | Partly superseded by [switching-editions](switching-editions.md) |
| [imports-beside-other-changes](imports-beside-other-changes.md) | What an import left alone | Superseded by [switching-editions](switching-editions.md) |
| [switching-editions](switching-editions.md) | An edition of geozones is staged, and switched to in one command | Partly superseded by [instalments](instalments.md) |
| [instalments](instalments.md) | A large edition is decided at once, and written a part at a time | In force |
| [naming-an-edition](naming-an-edition.md) | Whatever opens a set's sky names what it replaces | In force |
| [ground-is-a-range](ground-is-a-range.md) | Routes no longer guess the ground | In force |
| [a-way-out-is-the-granted-flight](a-way-out-is-the-granted-flight.md) | What a way out keeps of its flight | In force |

## A provider's book

| Page | Subject | Status |
|---|---|---|
| [splitting-the-provider](splitting-the-provider.md) | Each part of a provider is a package, and a write has a `Call` | In force |
| [book-reads-from-memory](book-reads-from-memory.md) | A write or a report searches the book for nothing | In force |
| [parts-of-a-provider](parts-of-a-provider.md) | A provider is split into packages with small interfaces | In force |
| [flight-records](flight-records.md) | Details are saved beside the commit, and swept up after it | In force |
| [book-store](book-store.md) | The book's records are in Pebble | Partly superseded by [book-growth](book-growth.md) |
| [book-growth](book-growth.md) | A book opens as it stands, with no rebuilding | In force |
| [settings-in-the-book](settings-in-the-book.md) | The book checks each node's secret and credentials | Partly superseded by [restore-fills-an-unused-book](restore-fills-an-unused-book.md) |
| [issued-credentials](issued-credentials.md) | How a credential is checked | In force, but for its first part |
| [logins-and-custody](logins-and-custody.md) | Logins, and watching the flights in one's custody | In force |
| [seals-name-their-order](seals-name-their-order.md) | How a revocation replaces passes | Partly superseded by [restore-fills-an-unused-book](restore-fills-an-unused-book.md) |
| [operator-limits](operator-limits.md) | Counting each operator's limits | Partly superseded by [rounds-in-series](rounds-in-series.md) |
| [restores](restores.md) | A restore that merged a backup into a live book | Superseded by [restore-fills-an-unused-book](restore-fills-an-unused-book.md) |
| [restore-fills-an-unused-book](restore-fills-an-unused-book.md) | A restore fills an unused book, all or nothing | In force |
| [shipped-backups](shipped-backups.md) | Every node ships its own backup | In force |
| [name-before-commit](name-before-commit.md) | A new flight's name is saved before its commit | In force |
| [backup-age-from-the-store](backup-age-from-the-store.md) | A backup's age comes from the store | In force |
| [s3-requests](s3-requests.md) | Each request to S3 is timed and repeated by itself | In force |

## Requests and overload

| Page | Subject | Status |
|---|---|---|
| [late-requests](late-requests.md) | A basis keeps a late try from landing | In force |
| [named-calls](named-calls.md) | A repeat finds its first try by the call's name | In force |
| [idempotency-key](idempotency-key.md) | One key stands for three headers | In force |
| [client-packages](client-packages.md) | Clients in three languages, which leave a frozen node | In force |
| [leaving-a-node](leaving-a-node.md) | A client leaves a frozen node in a quarter of a second, and finds an added one | In force |
| [spreading](spreading.md) | How clients spread over a provider's nodes | In force |
| [http-server](http-server.md) | Why the server was built on fasthttp | Replaced by [parked-calls](parked-calls.md), which keeps its parser |
| [parked-calls](parked-calls.md) | Why no goroutine waits for a query, and why the protocol stays HTTP/1.1 | In force |
| [swept-reads](swept-reads.md) | Why a busy node looks at its callers' sockets once a millisecond | In force |
| [json](json.md) | A strict decoder for the server, and a quick one for the client | In force |
| [overload](overload.md) | Lanes that bounded each kind of request | Partly superseded by [admission](admission.md) |
| [write-overload](write-overload.md) | Plans wait before the log, so that urgent calls can pass | Partly superseded by [admission](admission.md) |
| [turns-at-size](turns-at-size.md) | Why requests waited for turns beside idle cores | In force |
| [idle-markers](idle-markers.md) | Processors that mark garbage are kept ready for other work | In force |
| [admission](admission.md) | A node shares itself between operators | In force |
| [counted-memory](counted-memory.md) | Every body and answer is counted | In force |
| [bursts](bursts.md) | Why an overload fed itself | In force |
| [overload-keeps-throughput](overload-keeps-throughput.md) | A slow pool still takes the load that it was carrying | In force |
| [away-from-a-stalling-node](away-from-a-stalling-node.md) | A node says that it keeps stalling, and callers keep away | In force |
| [when-every-node-stalls](when-every-node-stalls.md) | Why a starved host collapsed | In force |
| [after-a-power-cut](after-a-power-cut.md) | The clients' backlog after a power cut | In force |
| [a-plain-floods-backlog](a-plain-floods-backlog.md) | The backlog of a plain flood, and why its two targets exclude each other | In force |
| [spreading-a-burst](spreading-a-burst.md) | Holding one operator's burst back did not free the machine | Lost |
| [goodput](goodput.md) | Why a little too much load failed nearly everything | In force |
| [sharing-the-log](sharing-the-log.md) | Each node holds writes back while the log has a backlog | In force |
| [what-holds-a-contested-cell](what-holds-a-contested-cell.md) | Contested writes wait for the window, and lifting it only moves the wait | Record |
| [paced-refusals](paced-refusals.md) | Keeping refusals and repeats from taking a full node's time | In force |
| [bylaws](bylaws.md) | How stops, pads and limits hold for writes that are under way | In force |

## Events and history

| Page | Subject | Status |
|---|---|---|
| [fanout](fanout.md) | The first way of feeding subscribers | Partly superseded by [readers-match-for-themselves](readers-match-for-themselves.md) |
| [readers-match-for-themselves](readers-match-for-themselves.md) | Each stream matches changes for itself | Partly superseded by [sheets](sheets.md) and [scale-out](scale-out.md) |
| [many-readers](many-readers.md) | A sieve of cells for hundreds of streams | Superseded by [sheets](sheets.md) |
| [sheets](sheets.md) | Changes are indexed, and streams look their areas up | In force |
| [smaller-events](smaller-events.md) | Binary events and notices, and why subscriptions have no single search | In force |
| [cursors-name-their-history](cursors-name-their-history.md) | A cursor names the history that it belongs to | In force |
| [subscription-marks](subscription-marks.md) | How a stream learns that it has lost an area | In force |
| [webhooks](webhooks.md) | Posting flights' states and flags | In force |
| [history](history.md) | History that costs a clearance nothing | In force |
| [history-that-is-true](history-that-is-true.md) | History is right, or says that it does not know | Partly superseded by [three-times](three-times.md) |
| [history-at-size](history-at-size.md) | What history costs at size | In force |
| [flown-tracks](flown-tracks.md) | Each flight's track, thinned, in the book; conformance by the hour | In force |
| [pages-in-parts](pages-in-parts.md) | A page is in order of place, and its body is written once | In force |
| [settled-changes](settled-changes.md) | A change enters history once two providers have heard it | In force |
| [news-beside-a-swarm](news-beside-a-swarm.md) | Telling news beside a swarm | In force |
| [reports-kept-by-their-taker](reports-kept-by-their-taker.md) | How a report reaches its track through crashes and cuts | In force |

## The ASTM standards

| Page | Subject | Status |
|---|---|---|
| [standard-adapter](standard-adapter.md) | Who signs a standard write | In force |
| [standard-verdicts](standard-verdicts.md) | The registry translates, and only the index judges | In force |
| [standard-counters](standard-counters.md) | Notification indices are counted beside the log | In force |
| [standard-notifications](standard-notifications.md) | Which node sends notifications, and for how long | In force |
| [standard-priorities](standard-priorities.md) | Learning an intent's priority from unmodified software | In force |
| [standard-one-moment](standard-one-moment.md) | A search of references shows one moment | In force |
| [flight-planning-interface](flight-planning-interface.md) | Letting InterUSS's suite judge a provider, on a test pool only | In force |
| [standard-field](standard-field.md) | What real software expects of the API, tokens and HTTP | In force |
| [turns-at-a-hub](turns-at-a-hub.md) | Clients whose keys keep going stale take turns | In force |
| [remote-id](remote-id.md) | Remote ID beside the index | Lost |

## The console

| Page | Subject | Status |
|---|---|---|
| [console-map](console-map.md) | The node draws the map's picture | In force |
| [console-dispatch](console-dispatch.md) | The console as a dispatcher's tool | In force |
| [console-says-what-is-true](console-says-what-is-true.md) | Twelve faults of the console, and a second browser | In force |

## Running and upgrading

| Page | Subject | Status |
|---|---|---|
| [on-call](on-call.md) | Ways back from the ordinary disasters | In force |
| [read-only-settings](read-only-settings.md) | A node can run from settings that it only reads | In force |
| [helm-chart](helm-chart.md) | Each node has a StatefulSet, and only evictions replace a pod | In force |
| [version-gate](version-gate.md) | Releases run side by side until the providers sign a gate | In force |
| [one-home-for-each-question](one-home-for-each-question.md) | Old rules, and the branch of the log, each have one place in the code | Lost |
| [recorded-logs](recorded-logs.md) | Recorded logs notice a changed rule | In force |
| [bugs-left-after-upgrades-and-forks](bugs-left-after-upgrades-and-forks.md) | Bugs that took an upgrade, a fork or a book that was down | Record |
| [work-set-aside](work-set-aside.md) | Why 0e65078e was never released, and how it is carried over | In force |

## Speed

| Page | Subject | Status |
|---|---|---|
| [rounds-in-series](rounds-in-series.md) | Taking the book's rounds out of a clearance's way | In force |
| [a-siblings-basis](a-siblings-basis.md) | A write that is ahead of its node waits for the entry, and not for a read round | In force |
| [write-path](write-path.md) | The write path under heavy and contended load | In force |
| [cost-of-a-write](cost-of-a-write.md) | What every node repeats for a write or a report | In force, but for its early feed: see [three-reverted-changes](three-reverted-changes.md) |
| [cost-of-a-query](cost-of-a-query.md) | What a query costs its node | In force |
| [every-interface](every-interface.md) | What each feature takes through each interface, and the gaps left | Record |
| [cost-of-a-second](cost-of-a-second.md) | What a second of replication costs | In force |
| [one-crew](one-crew.md) | One crew prepares and applies, and the ordered step prepares nothing | In force |
| [redesigns-together](redesigns-together.md) | What the four redesigns of a node gain together | Record |
| [fewer-appends](fewer-appends.md) | Fewer appends, syncs and messages, with no longer wait | In force |
| [scale-out](scale-out.md) | What a provider's next machine adds | In force, but for its hints |
| [node-runtime](node-runtime.md) | A node's settings for Go's runtime | In force |
| [short-collections](short-collections.md) | Shorter and rarer garbage collections | Partly superseded by [unread-flights](unread-flights.md) |
| [unread-flights](unread-flights.md) | Flights lie in blocks that the collector never reads; a cheaper hash; why there are no buckets | Partly superseded by [tagged-pages](tagged-pages.md) |
| [tagged-pages](tagged-pages.md) | A search reads one word for each item, at the same price; a busy node collects less often | In force |
| [a-hundredth-here-and-there](a-hundredth-here-and-there.md) | Ten small savings at size; why copying the heap stalled a node; what its memory is | In force |
| [views-and-more-logs](views-and-more-logs.md) | Why every node judges, and one log serves a nation | In force |
| [turn-of-the-minute](turn-of-the-minute.md) | The stall at the turn of each minute | In force |
| [node-cpu](node-cpu.md) | Where 15 nodes on one machine spent their time | Record |
| [peak-tail](peak-tail.md) | Why a clearance's tail grew at the peak | Record |
| [collapse-at-ten-times](collapse-at-ten-times.md) | Why ten times the peak first collapsed | Record |
| [separate-machines](separate-machines.md) | Ten times the peak on separate machines | Record |
| [tail-at-scale](tail-at-scale.md) | The tail at ten times the peak, and with 25 providers | Record |
| [first-runs-at-size](first-runs-at-size.md) | The first runs at size with drones | Record |
| [runs-at-size](runs-at-size.md) | Later runs at size, and of a nation | Record |
| [the-leaders-window](the-leaders-window.md) | The leader prepares what is on its way to the seats, so a round trip does not bound the log | In force |
| [where-the-time-goes](where-the-time-goes.md) | Stages of a filing and machines' time, up to scale 10 and a nation | Record |
| [five-minutes-at-scale-5](five-minutes-at-scale-5.md) | Where the time goes at scale 5, before and after the cures for slow machines and overload | Record |
| [the-limit-of-one-machine](the-limit-of-one-machine.md) | Fifteen nodes fill one machine in a hold or a contested cell, and five meet both targets | Record |
| [the-cores-inbox](the-cores-inbox.md) | Whoever finds the core busy leaves its event there | In force |
| [stream-buffers](stream-buffers.md) | Streams borrow their buffers by size | In force |
| [first-version](first-version.md) | The first whole version, which later ones are measured against | Record |
| [earlier-figures](earlier-figures.md) | The figures of v0.3.0 | Record |
| [figures-of-v0.4.0](figures-of-v0.4.0.md) | The figures of v0.4.0 | Record |
| [figures-of-89deb96](figures-of-89deb96.md) | The figures of 89deb96 | Record |
| [figures-of-the-release](figures-of-the-release.md) | Every run behind the manual's figures, and the cause of each miss | Record |
| [figures-of-0e65078e](figures-of-0e65078e.md) | Every run behind the figures at the peak | Record |
| [peak-beside-the-last-release](peak-beside-the-last-release.md) | The peak beside 280435f | Record |
| [carried-speed-work](carried-speed-work.md) | What each piece of the work that was set aside gains by itself | In force |
| [cost-of-the-fixes-after-89deb96](cost-of-the-fixes-after-89deb96.md) | What the fixes of v0.5.0 cost | Record |

## Benchmarks and tests

| Page | Subject | Status |
|---|---|---|
| [load-generator](load-generator.md) | The load generator | Partly superseded by [generator-cost](generator-cost.md) and [judging-by-place](judging-by-place.md) |
| [generator-cost](generator-cost.md) | A generator that is not the limit | In force |
| [generator-on-time](generator-on-time.md) | A generator that is on time on a full machine | In force |
| [overload-benchmarks](overload-benchmarks.md) | How goodput and recovery are measured | In force |
| [a-peak-with-drones](a-peak-with-drones.md) | A peak with drones and many operators | In force |
| [nation-benchmark](nation-benchmark.md) | The benchmark of a nation | In force |
| [bad-neighbours](bad-neighbours.md) | Measuring what one operator can do to the rest | In force |
| [checker](checker.md) | Judging a pool from outside | Partly superseded by [judging-drones](judging-drones.md) |
| [judging-drones](judging-drones.md) | Judging drones from outside | In force |
| [judging-by-place](judging-by-place.md) | Each load machine judges one share of the ground | In force |
| [judging-long-runs](judging-long-runs.md) | A long run is judged from disk, one large thing at a time | In force |
| [quieter-faults](quieter-faults.md) | Making fault runs find what they had missed | In force |
| [test-time](test-time.md) | A quick run of the tests | In force |
| [simulation-cost](simulation-cost.md) | A cheaper simulation with every seed as it was, and what the race detector costs it | In force |
| [ci](ci.md) | CI that fails only for a reason, and says which | In force |
| [can-the-tests-fail](can-the-tests-fail.md) | Each safeguard removed in turn, to see which tests notice | Record |
| [checks-that-excused-too-much](checks-that-excused-too-much.md) | Checks that passed planted faults | Record |
| [long-simulation](long-simulation.md) | What thousands of simulated schedules found | Record |
| [promise-check](promise-check.md) | The first three checks of the promises | Record |
| [promise-check-round-4](promise-check-round-4.md) | The fourth check of the promises | Record |
| [promise-check-round-5](promise-check-round-5.md) | The fifth check of the promises | Record |
| [last-check-of-0e65078e](last-check-of-0e65078e.md) | The check of the promises for 0e65078e, with a judge of its own | Record |
| [audit-of-the-manual-and-the-leads](audit-of-the-manual-and-the-leads.md) | Is each contradiction and lead settled? | Record |
| [manual-of-the-pool](manual-of-the-pool.md) | What belongs in the pages on design and on running a pool? | In force |
| [reference-for-newcomers](reference-for-newcomers.md) | What belongs in the reference to the API? | In force |
| [runbooks-for-newcomers](runbooks-for-newcomers.md) | What belongs in a runbook, and in the changelog? | In force |
| [last-check-of-v0.5.0](last-check-of-v0.5.0.md) | The last check of v0.5.0 | Record |
| [last-check](last-check.md) | The check of the promises with zones, gateways, shipped backups and forks | Record |
| [testing-the-fast-paths](testing-the-fast-paths.md) | A second tester tries routine reports, binary events and reads from memory, and traces a stall | Record |
| [leads-that-showed-no-bug](leads-that-showed-no-bug.md) | Leads that led to no change | Record |
| [scripts-whose-set-up-changed](scripts-whose-set-up-changed.md) | Scripts that first showed a bug, and no longer run as they are | Record |
| [second-reading-of-changed-tests](second-reading-of-changed-tests.md) | A second reading of the tests that changed between 94392fcd and 29291334 | Record |
| [second-reading-after-6fd9596b](second-reading-after-6fd9596b.md) | A second reading of the fixes to backups, forks and the F3548 API | Record |
| [weakened-promises](weakened-promises.md) | Promises that the manual had weakened | Record |
| [trying-sources-and-signatures](trying-sources-and-signatures.md) | Attempts to break sources, signatures and repeats | Record |
| [second-reading-after-34ed3f93](second-reading-after-34ed3f93.md) | The tests that had become looser, and which are restored | Record |
| [cost-of-the-fixes-after-34ed3f93](cost-of-the-fixes-after-34ed3f93.md) | What those fixes cost at the peak, and which scripts needed another set-up | Record |
