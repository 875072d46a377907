# Three tokens that should be refused look like sound ones

**Found by.** Reading 89deb96.

**Not fixed.** In each case the node gets the very same input as in a sound one, so any rule refuses both or neither.

| Taken wrongly | The sound case with the same input | What refusing both would cost | Test |
|---|---|---|---|
| An ID token with no mark, whose client's id is the audience | An access token with just `iss`, `sub`, `aud`, `iat` and `exp` | Every issuer that marks no access token. A setting that demands `typ: at+jwt` was not added, since choosing an audience that is no client's id does as much | `TestKnownIssueAnUnmarkedIDTokenPassesForAnAccessToken` |
| A key that was withdrawn while the node could not reach its issuer | An issuer that is down, and has withdrawn nothing | Pilots with drones in the air would be shut out six minutes into any outage of the issuer | `TestKnownIssueAWithdrawnKeyLastsWhileItsIssuerIsOutOfReach` |
| A rival's own write, with a token that a USS sent to it | That USS's write, which the rival relays | All writes through rivals. Leaving a rival's host out of `audiences` does that | `TestKnownIssueATokenThatARivalRelayedIsGoodForOtherWrites` |

The second could be narrowed: a sibling that still reaches the issuer could pass its reading on through the book. That has not been tried.
