# The console misled about ground stops, detours and closed flights

**Found by.** Independent testing of 34ed3f93.

| How it showed | Cause | Fix |
|---|---|---|
| Two presses made two stops, and lifting one said that the stop was lifted | The form kept its values, and the message was written once | The form empties, and the message follows from each list of stops. It names those that still hold, and goes with its stop |
| A route inside a stop was plainly "Clear" | Stops were read only while their panel was open | They are on the map. The card and the verdict ask the node, which uses the activation's own test |
| A cancelled flight handed out a mission that could be flown | The card looked only at the token, which a cancellation keeps | A closed flight offers only drawings, and says that its route is not cleared |
| A detour in the air lapsed to "No way round was found" | No search is made from a departure that is over 5 s ago | The page says that, and offers to depart now |
| A flagged flight was offered only a wait | A detour needs a route, and a change starts from volumes | The verdict says to draw or open the route again |
| Nothing said that a file had a detour, and a reload dropped a chosen one | | The card and the form say so |
| A way out was not drawn, had heights on the ellipsoid to 13 places, and vanished with no hint | | It is drawn, and given above sea level. With no offer, the card says what one needs |
| Shifts and stops sat beneath the whole list, and the timeline called every change a new plan | | They are above it. The timeline tells a move in time, and a change that keeps the volumes |

**Cost.** Every open console reads the stops each 5 s. While there is one, each check makes one more call.

**Still so.** The timeline calls a way out a new plan. A dry run does not say why a route can have no detour at all, so the page then says that none was found.

**Tests.** `e2e.TestConsoleShowsGroundStops`, `TestConsoleGoesRound`, `TestConsoleOutlastsAReload`, `TestConsoleShiftsFlights` and `TestConsoleTakesAWayOut`.
