# A lost node's folder bars a successor

**Found by.** Independent testing of 89deb96. It is still open.

**How it shows.** `successor export` refuses a survivor that lacks one node's folder, and `retire-node` needs the pool, which has stopped.

**Cause.** The export demands every node's old key, as its sign that the folder is here.

**What would fix it.** The export could make the folder again, as `add-node` does. It must first tell a lost folder from one that was left on its machine, which may hold the latest book. That has not been tried.

**Test.** `TestKnownIssueALostNodesFolderBarsASuccessor`.
