# A machine says whether its clock has been set

[Three times](three-times.md#runs-that-nobody-can-tell-apart) lists faults that give the log of a sound run. Their usual cause is a machine that has booted, and whose time daemon has yet to set its clock. The kernel knows that. `index/unset_clocks.go` has the rule.

A clock is unset if its provider's was synced within a day of run time, and now is not. Only the log can remember that across a boot. It spares a pool with no daemons, whose clocks are never synced.

A liar can say that it is synced. So that word frees nothing, one provider's only protects more, and it takes two to move the present.

## Options

Only the rule above was built. These fell to argument.

| Idea | Why not |
|---|---|
| Send no reading from a clock that is not synced | A pool with no daemons would never have a time. One that lost its time servers in the same power cut would clear nothing |
| Let any two clocks make a plan near a drone wait | Two fast clocks are within the budget, and would shut out every operator with an expiring credential |
| Keep what a leap ended, and put it back when time is set back | Its operators have been told that it ended, their books have archived it, and they may have filed it again. Keeping only its sky would refuse those very filings |
| End nothing until stopwatches have measured its time | After a true outage of a day, a day's flights would stay open and keep their quota for another day |
| Take any clock that restarts fast beside two unbroken ones for a lone step | This was built first, and passed its test. But two paused virtual machines and a right clock give that log, and would take an expired credential for as long as they ran. That trades a wait for a wrong answer |
| Go by the kernel's `STA_UNSYNC` | It says nothing of how far out a clock may be. The bound on the error does |
