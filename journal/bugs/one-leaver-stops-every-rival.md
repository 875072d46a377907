# One provider that had left stopped all its rivals

One rival's notice [no longer stops a node](../two-notices.md), so the rules and tests of this page are gone.

**Found by.** Independent testing of 89deb96.

**How it showed.** One provider of five founded a successor alone, while the other four ran and certified. Later those four were down together for 5 s. Every one of their nodes exited, and refused to start.

**Cause.** One rival's notice counts as the pool returns from an outage, since [a successor may have been founded during it](majority-returns-beside-its-successor.md). Nobody remembered that the notice was older than the outage.

**Fix.** Once a majority has dated the log 3 s past the moment at which a node heard a lone notice, the node saves that notice as outlived. It never counts alone again. A provider that is admitted again has a new key, so its next notice is another.

**What remains.** A notice that a node first hears as the pool returns still stops it. We weighed two rules for that: to pause only until a majority answers, and to dismiss the notice once the other four hear each other. Under either, a majority that returns runs beside a true successor, and clears its sky again. The two runs are the same to every node, so the pool waits for its administrators.

**Why no rule can do better.** Take two runs in which the whole pool is down. In the first, E founds a successor and clears a flight there. In the second, E runs the same programs with the same keys, and clears nothing. The others then return. They have the same disks in both runs, and E can send them the same bytes, so they do the same in both. If they run, the first run clears E's sky twice. If they stop, E's word has stopped them in the second. No proof that E could be asked for helps, since a lone survivor founds its successor with no signature but its own. The only way out is to allow no lone successor, which would leave the last provider of three with no recovery at all.

**Cost.** One more file in a node's folder, which 89deb96 ignores.

**Test.** `TestAPoolThatRanOnWithoutALeaverSurvivesARestart` and `TestOnlyAPoolThatRunsOnOutlivesANotice`. `TestKnownIssueAFalseNoticeAsThePoolReturnsStopsEveryRival` shows the rest.
