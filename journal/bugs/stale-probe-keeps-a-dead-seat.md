# A mirror went on waiting for its dead seat

**Found** by the simulation's schedules of zones, in 8 seeds of 125. A zone was lost, the pool went on at once, and one provider's mirrors cleared nothing for 4.5 s.

**Cause.** A mirror asks its rivals only while its seat is away, and times their answers. When the seat came back, a probe was often left open. Seconds or days later the seat died, the mirror asked again, and the first answer was taken for that old probe's. So the pool seemed as slow as it can be, and the timeout went from 250 ms to 4.5 s. By that measure the dead seat had answered lately, so the mirror went back to it, asked no rival, and learned no better.

**The first guess** was that the mirror had fallen out of the others' logs, since it ended by fetching a snapshot. That was only the result.

**The first fix** forgot the probe whenever a node began to ask a peer again. On a link of 2 Mbit/s a node that catches up changes whom it asks all the time, and then never learned that the link was slow: 16 seeds of 16 failed, against 1 before.

**Fix.** It forgets only a probe that is older than the longest round trip. `TestMirrorsLeaveASilentSeatAsQuicklyTheSecondTime` failed in 6 of its 11 cases without that. Every earlier test had lost a seat only once.
