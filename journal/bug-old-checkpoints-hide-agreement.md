# Old checkpoints hide everyone's agreement

Found by independent testing of 89deb96 in a browser.

**How it showed.** A rival came back after six minutes. For a second or two, a mirror's console said that it heard none of the other four providers.

**Cause.** A seat that replays its log signs the checkpoints in it, and sends them to the nodes that had seats then. A node judged who agrees by the last two statements to arrive, and matched neither of those. A mirror knows of its rivals by their signatures alone.

A first try, which watched a mirror that had never had a seat, showed nothing. Watching every node showed all four seats call everyone “lagging” for 0.8 s.

**Fix.** A node judges by the two newest statements that it matches. Only its account of itself changes, so there is no gate.

**Cost.** None.

**Test.** `TestOldCheckpointsHideNobodysAgreement`.
