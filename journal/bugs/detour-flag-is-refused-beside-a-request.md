# `--detour-up-to` was refused beside a request in a file

**Found by.** Independent testing of 34ed3f93.

**How it showed.** The guide to hubs says to refile flagged orders with that flag. Each got "is for routes", and stayed flagged.

**Cause.** One table both names the flag for each of the API's fields, and lists the flags that a whole request excludes. The detour's flags were in it only for their names.

**Fix.** They are no longer excluded.

**Test.** `main.TestADetourIsAddedToARequestInAFile`.
