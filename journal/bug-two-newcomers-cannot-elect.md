# Two newcomers that were admitted on a bare majority elect no leader

This is open. [The fix for two admissions on a fork](bug-two-admitted-on-a-fork.md) caused it, and is kept, since that bug certified one sky twice.

- **Found by:** independent testing of that fix.
- **How it showed:** A pool of three had lost a founder, and admitted two providers. The leader then died, and three seats of five elected nobody. If a second founder leaves by amendment, only the lost one's return ends that.
- **Cause:** The admissions cannot be certified while the lost founder has a seat, so elections go on needing two founders.
- **Left to try:** refuse the second admission until the first is certified, and say that the lost provider must be removed first.
- **Test:** `TestKnownIssueTwoNewcomersAdmittedOnABareMajorityElectNoLeader`.
