# Each request to S3 is timed and repeated by itself

**The problem.** One watchdog of a minute covered a whole object, and only bytes that were read for sending fed it. That was far too long for a lost request of 3 kB, and too short for a store that joins parts. The library repeated a request three times within a second, and then dropped the whole upload. A download was never resumed.

| Option | Outcome |
|---|---|
| More of the library's repeats | It has no limit on one try, and does not repeat an answer that breaks |
| Repeat inside the HTTP transport | Signed bodies cannot be read twice there |
| Send a second try beside the first | Best for latency, but twice the code. Not built |
| **The library's single requests, each in one loop with its own watchdog** | Kept |

A try may be silent for 3 s, plus its size at 3 Mbit/s, since sent bytes wait in buffers. That doubles after each silent try, up to 30 s, and starts at twice the shorter of the last two small objects' times, so a store that always takes 4 s is not asked twice. Joining may be silent for five minutes more. A request is repeated for a minute.

Sending the parts ourselves also avoids the library's special case for Google's store, which refuses an object of unknown size. That store was not tried.

**Wrong guesses.** Repeating for a minute made a full store raise `airpact_backup_failing` a minute late, and a fault test failed. Giving a small object only 5 s mended that, but SeaweedFS then answered 500 for longer as it started. So the minute stays, and the shipper counts an object as failing once it is 10 s late.

A store that had never answered first got only 5 s in all, so that a wrong address would fail quickly. The first test against SeaweedFS failed, since a new server was silent for over 9 s while it made its volumes. Only a failure to connect now gets the short limit.
