# A delay moves an outsider into a group's pad

**Found by.** Independent testing of the fixes for version 7.

**How it showed.** An outsider's plan had a window, and its time on the pad was over, or was held from before the pad's registration. Another flight blocked it, and it was granted the pad 15 minutes later.

**Cause.** The provider judged the plan as asked, and passed over volumes that were over or held. The index then delayed it.

**Fix.** If a filing or a shift may delay a plan, no volume of it is passed over.

**Cost.** An outsider that holds a group's pad must leave out `delay_up_to_s` to keep it through a change.

**Test.** `TestAPadsGroupKeepsOutTheProvidersOtherOperators`.
