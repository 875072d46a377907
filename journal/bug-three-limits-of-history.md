# Three limits of history and its proof (open)

**Found by** a reading of the manual of 89deb96. Each was reproduced in a test. None of the fixes has been built.

| How it shows | Cause | What would fix it | Test, after `TestKnownIssue` |
|---|---|---|---|
| `proved` turns false for good once enough signers are retired or have new keys | Signatures are checked against the present charter, and nobody asks again about a settled page | Asking peers to sign again would mend new keys, but not removed providers. That takes a chain of charters in the proof | `HistoryIsUnprovedOnceItsSignersHaveNewKeys` |
| After a provider has replaced 4 MiB of plans in a minute, a flight of its own that comes and goes in that minute is in no page. The answer says `incomplete` | The cap keeps one provider from filling rivals' memory. The pool does not know operators, so one uses it up for all | A hash in place of each further plan, which only its owner keeps whole. That is a new format of page | `ABurstOfChangesKeepsABriefFlightOutOfHistory` |
| An answer verifies with a holding left out | The tree's leaves are in the order of providers, so no path says what else is in an area | A tree whose inner nodes sign their leaves' bounding boxes, or sending the whole page | `AnAnswerOfHistoryVerifiesWithAHoldingLeftOut` |
