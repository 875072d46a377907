# The console as a dispatcher's tool

A trial in Chromium found a page that misled in seven ways and could not change a flight. Most of the faults had one of four causes. No alternative below was built or measured: they were weighed by reading the code.

**Answers were computed once.** "Clear" and "Several are here" were results. Now the page keeps the question (a plan, or a place) and asks it again at each poll. That replaces buttons more often, which had already cost the legend its clicks, so `update` waits while the pointer is down and gives focus back to the button with the same key.

**A filing with no verdict was a message, not a state.** It is now a state that locks the form and is saved with the draft. The other choice was to allow edits and keep a warning beside them, but the edited plan would then be checked against its own twin.

**Heights were the index's.** The page asks the API for every height by sea level, and files the `route` itself. Filing the volumes that were shown would convert them twice and add 2 m each time. For the same reason a change reads the flight twice, once on the ellipsoid to move and once by sea level to show. "Heights are above" has no default, since a GeoJSON file's third value may mean any of the three.

**Absence was shown as fact.** An empty list from a node that was starting read as "all is well". The list now shrinks only when the node was ready at two polls in a row. That is a heuristic: a tracker that needs over 2 s after readiness to look at every flight would still give a short list for a moment. Likewise a node with no recent checkpoint says "not heard" and not "silent".

Displacement needed no new API: a plan that is clear at its priority is checked again at priority 0, and what blocks it there is whom it displaces.

A wrong first version offered "Fly 42 m higher" for any flight that was being changed, as the API's `clear_higher_m` invites. Moving every volume of a plan with a take-off lifts its column off the pad, and moving a flying one leaves the drone outside. Only a level plan that has not begun gets the button now. A file with its own heights gets the advice in words, since the page cannot edit the mission.

**The past.** The node draws a page of history with the painter that draws the index. Calling `POST /v1/history` from the page was weighed and not built: it sends every volume with its proof, so its size follows the sky's and not the screen's, and its heights are on the ellipsoid. The node keeps the last page that it decoded for the map. A first version let the API use that page too, and the test of a damaged file failed, since the damage went unnoticed; the API reads the disk each time.

**A file of tiles.** MBTiles needs SQLite in the binary. PMTiles has a reader for the browser of 20 kB, so the node only reads out ranges, behind the same credential and turns as the map, and gains no Go module. Vector tiles would need a renderer too, so the node refuses them at its start. The test's archive is made by hand from the format's description; no archive from a real exporter has been tried.

**A second pass in Chromium** found more. An admitted flight with a priority was said to displace its restriction, since the check at priority 0 went without its id. The admission hint outlived a change of id by up to 3 s. The map stayed at a conflict's time after filing. A node with no majority said "2 of 3 providers agree" for some seconds. On a phone, the box that was asked for was out of sight.
