# Conformance counted an outage, and hid a lost stray

**Found by** independent testing of 34ed3f93.

**How it showed.** After 100 s with no majority, a flight with a plan of 20 s had conformed for all that time. After a book was cut short with `--accept-loss`, an operator whose stray was lost had 100%, and no time was named as lost.

**Cause.** A state was carried on to the next step, which was dated when the pool came back. Only a restore noted a loss.

**Fix.** Each node watches for the pool's time leaping over 10 s ahead of its run time, and saves that outage. Time in `activated` during one is unknown. A book whose watermark must be moved past flights that it lacks notes a loss, from the first hour that it has not added up. Hours are not added up until that is done.

**Options that lost.** Stopping `activated` at the plan's end misses an outage in the middle of a long plan, and counts a parked drone against its operator. Using the times that tracks vouch for would cost every operator three minutes whenever a lone node restarts.

**Cost.** An outage counts against every operator that was flying. A node that was away for longer than the outage doubts all the time that it missed. Before pool version 7 a node remembers outages only while it runs.

**Tests.** `TestAnOutageOfThePoolIsNotConformance`, `TestABookThatHasLostAClosedFlightSaysSo`.
