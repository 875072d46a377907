# A minute of history stayed unproved for a minute longer

`TestAMinuteIsSignedOnlyOnceItIsCertified` failed in 2 runs of 70 under the race detector. All three nodes had the same page, and one had only its own signature.

A node listed its pages once for each connection. A page's file is renamed when it is settled, which is just when peers ask for it, so both peers answered that they had no such page. The asker had settled a newer page in the same exchange, and so asked no more until the next minute.

Each question now lists and reads under one lock. The test then passed 172 runs of 172.
