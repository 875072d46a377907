# Unsigned pages of history go to no sibling (open)

**Found by** a reading of 89deb96.

**How it showed.** A node lost its disk while the pool ran on a bare majority. It answered `no_history` for those minutes, which its sibling had. It fetched them once the pool certified again.

**Cause.** A page is a draft until its end is certified, and no peer is sent a draft.

**Why it is open.** A draft counts only in the lineage that cut it. A node that has caught up from a snapshot holds one hash of all earlier changes, and cannot tell from it whether a sibling's draft lies on its own side of a fork. If it took the draft it could show flights that were undone, which is worse than a wait. Nothing was built.

**Test.** `TestKnownIssueUnsignedPagesGoToNoSibling`.
