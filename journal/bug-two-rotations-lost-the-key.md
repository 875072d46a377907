# Two rotations at once lost the provider's key

**Found by.** Independent testing of 89deb96.

**How it showed.** The pool listed one command's key, and the other had written over it or removed it.

**Cause.** Nothing kept two commands on one folder apart. The same held for `provider.json`, which each reads and later writes whole.

**Fix.** Every command that may change a key or a node locks `provider.lock` before it reads the folder, and waits its turn. `backup` and the commands that only read take no lock. Nor does `restore`, since a second one must be able to overtake one that hangs.

**Cost.** A long `rotate-credential` makes the other commands wait. `charter sign` needs to be able to open the lock file.

**Test.** `TestRotationsThatAreStartedTogetherTakeTurns`, which also names the folder by `AIRPACT_DIR`. These commands had ignored that.
