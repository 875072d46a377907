# What an import leaves alone

Replaced by [switching editions](switching-editions.md).

An import is many writes, worked out at its start. Other changes to its zones went wrong in both directions: a repeat overwrote a colleague's, and the harmless end of an admission stopped it.

**The rule:** an import counts as made when its call's first try reached a node. A zone that was replaced or lifted by hand after that is left alone. Any other new token (an admission, its end, a renewal, an expiry) is followed, and the write is built again.

Each node remembers changes by hand beside the names of calls, so it forgets neither before the other, and keeps them for as long as an import runs. A repeat that cannot see back to its first try gets 504. Each attempt asks after it has taken its basis, so the fence covers a change that comes later.

Options that were weighed and not built:

- Naming each zone's write. A country's file would push every other call out of memory.
- Noting in the book the version that the first try compared. That cannot tell a zone that was never added from one that was added and lifted.
- Counting from `Airpact-Repeats`. That basis can be seconds older than the call, so the import would spare a change made before it.

One mistake on the way: an import that has lost its turn also gets `WrongToken`, and must not try again. That verdict has no entry.

`TestTheRepeatOfAnImportFinishesIt` stood in for an unfinished import by lifting a zone by hand, so it demanded the bug. It now cuts the first try short.
