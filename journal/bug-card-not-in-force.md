# `charter apply` said that a card was in force when its keys were not

- **Found by:** independent testing of the operator's tools.
- **How it showed:** One amendment removed a provider and admitted its new card. Every command succeeded, and the old keys stayed in force. Also, applying a lapsed amendment succeeded if it differed from the applied one only in a newcomer's keys or nodes.
- **Cause:** An amendment never changes a member's key or nodes, and `propose` looked for the member only after the removal. `apply` took a 409 for its own repeat without comparing any keys or nodes.
- **Fix:** `propose` refuses the card of a present member. `apply` also compares a newcomer with its card: in full if the charter was not updated before the amendment applied, nor the newcomer since, and otherwise by any key in common.
- **Limits:** In that second case, two cards with the same keys still look alike, and a true repeat gets the 409 once the newcomer has replaced every key.
- **Test:** `TestOneAmendmentCannotRemoveAProviderAndAdmitItsNewCard` and `TestALapsedAmendmentWithAnotherCardIsNotTakenForARepeat`, in `cmd/airpact`.
