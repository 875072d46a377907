# A request for a detour ended on the flagged route

**Found by** independent testing of 34ed3f93. A restriction closed the way 1.2 km ahead of a drone. Its dispatcher sent the route again with `--detour-up-to 2000`, and got a certified plan straight through the restriction. By reading, a route that was sent again with `detour` added was also taken for a repeat, and stayed flagged.

**Cause.** A detour was sought only after a refusal. But a flight in the air may keep an overlap that it has, and a repeat is granted without being judged. The search had the same hole: it took any path that the pool would grant, flagged or not.

**Fix.** `provider/detour_flagged.go` makes a dry run of a change that asks for a detour. If that would leave a flag, it counts as a refusal, so the request gets a detour or a 409. A dry run says the same, and the console offers the search. A flagged repeat with no token, or an old one, gets 428 or 412, which asks for the token. The 409 now also says when no detour was sought because the route began over 5 s ago.

| Option | Outcome |
|---|---|
| Grant the route, see its flags, and then file a detour over it | Not built. The drone's plan would change twice, and a lost answer could leave it on either |
| A field in the commit that forbids keeping an overlap | Not built. It needs a gate, so pools would keep the bug for weeks. It would close only the moment between the dry run and the filing, and a closure in that moment is the same as one just after: the answer shows its flag |
| Put the request for a detour in the fingerprint | Not built. It tells a true repeat from a route that is sent again, but also needs a gate |

**Cost.** A change that asks for a detour takes one more barrier and one more search of the index. A true repeat with no name, of a flight that has been flagged meanwhile, gets 428 or 412 in place of 200, or with `If-Match: *` is judged as a new change. All three clients name their calls.

**Tests.** `provider/detour_flagged_test.go`.
