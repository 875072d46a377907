# The last check of v0.5.0

It ran on real processes, at efa34c53. Later commits changed only the bridge and the Python package, and the bridge's 14 scripts were run again after them.

**Records under faults.** A checker that shares no code with the product judged three runs of 15 nodes, with 261,821 tries. Nodes were killed, paused, cut off, wiped and restarted, and clocks were wrong. Two runs ended with a restore and a fork, and one was under `certified_only`. Of 1,640,924 checks, one failed, and that was the checker's fault. It blamed a flood for the documented 429 of two imports at once, which a pool with no flood also gives. It covers 120 promises, most in part, and none on routes, the charter or upgrades. Its power cuts lose no unsynced write.

**Earlier releases.** Pools of all six released commits opened whole, in 19,590 checks. A pool rolled from 89deb96 and passed the gate under 56,347 tries, with no broken rule. At 29291334, the three clients of 89deb96 passed 39 scenarios against the new nodes, and one was skipped.

**The scripts that first showed each bug.** Of 364, 347 pass, and 357 pass with the trigger left out. [The rest](scripts-whose-set-up-changed.md) show a known issue, or have a set-up that no longer applies.

**The manual.** The README and the five guides were followed from a fresh clone of 29291334. The Python package was installed from a local build.

**Cost.** See [the runs of the peak](cost-of-the-fixes-after-89deb96.md).

**It is not a clean bill.** Reading the code behind a promise still found new bugs in nearly every independent test, and many were in the newest fixes. The README lists those that are open.
