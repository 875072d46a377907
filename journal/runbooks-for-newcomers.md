# Runbooks that a newcomer can follow

## The problem

The four runbooks had 9,400 words, and the changelog 16,500. Each fix had added a clause. The page on recovery had two tables with sixteen kinds of outage, although an administrator does the same thing in nearly all of them. The steps for a lost zone were spread over three sections of two pages.

## Options

| Option | Result |
|---|---|
| One page for each symptom | Rejected, since status messages and other pages link to today's sections |
| Keep every case, in tighter sentences | Rejected. That is how the pages became hard to use |
| Give what you see, what to type and what it risks, and move the rest | Chosen: about 4,800 words |

The rule for an outage is now one sentence: start the nodes that status names, with empty disks if need be. The cost is that the runbook no longer predicts which outages end by themselves.

## Where the rest went

Limits and corner cases went to the ends of [outages](outages.md), [pool-time](pool-time.md), [departed-seats](departed-seats.md), [restores](restores.md) and [shipped-backups](shipped-backups.md). The guides gave theirs to [mavlink](mavlink.md), [node-runtime](node-runtime.md) and [hub-windows](hub-windows.md). The changelog kept every step for an upgrade, and lost its list of single bugs, which have their pages in `bugs/`. The old pages are in the history, at 3d689ad9.

## What following the steps found

On a pool of five providers, every node of one zone was killed and wiped, and later three seats were.

- The old page said to retire the lost node, and then to replace it. But `add-node` refuses while the provider's folder has its copy of that node, and the page also offered starting that copy, which is useless once the node is retired. The steps now part the two cases, and remove the copy.
- The old page said that status prints a command for each of two providers. It printed only one at the provider that was asked, so the steps now say to repeat until status says that clearances are certified.
- After three seats have lost their disks, only those nodes say that they wait for `--accept-loss`. A rival's status says just `waiting for a majority of seats`. The runbook now says whose status to read.
