# The console as a dispatcher's tool

A trial in Chromium found a page that misled in seven ways and could not change a flight. Most of the faults had one of four causes. No alternative below was built or measured: they were weighed by reading the code.

**Answers were computed once.** "Clear" and "Several are here" were results. Now the page keeps the question (a plan, or a place) and asks it again at each poll. That replaces buttons more often, which had already cost the legend its clicks, so `update` waits while the pointer is down and gives focus back to the button with the same key.

**A filing with no verdict was a message, not a state.** It is now a state that locks the form and is saved with the draft. The other choice was to allow edits and keep a warning beside them, but the edited plan would then be checked against its own twin.

**Heights were the index's.** The page asks the API for every height by sea level, and files the `route` itself. Filing the volumes that were shown would convert them twice and add 2 m each time. For the same reason a change reads the flight twice, once on the ellipsoid to move and once by sea level to show. "Heights are above" has no default, since a GeoJSON file's third value may mean any of the three.

**Absence was shown as fact.** An empty list from a node that was starting read as "all is well". The list now shrinks only when the node was ready at two polls in a row. That is a heuristic: a tracker that needs over 2 s after readiness to look at every flight would still give a short list for a moment. Likewise a node with no recent checkpoint says "not heard" and not "silent".

Displacement needed no new API: a plan that is clear at its priority is checked again at priority 0, and what blocks it there is whom it displaces.

A wrong first version offered "Fly 42 m higher" for any flight that was being changed, as the API's `clear_higher_m` invites. Moving every volume of a plan with a take-off lifts its column off the pad, and moving a flying one leaves the drone outside. Only a level plan that has not begun gets the button now. A file with its own heights gets the advice in words, since the page cannot edit the mission.

The past is still not shown. The index drops a flight when it closes, and the book keeps only the provider's own, so the page says that a past sky is incomplete.
