# A way out dropped its route's margins and speed

**Found by** independent testing of 34ed3f93.

**How it showed.** A mission with margins of 60 and 25 m, at 4 m/s, was offered 30 and 10 m at 10 m/s, and a rival was cleared 40 m from its hover. A hub's drone with margins of 10 and 5 m got no offer, since the defaults met the next layer.

**Cause.** The search took only `speed_m_s` and `descent_m_s` from the route.

**Fix.** A way out has the route's margins and tolerance, and the speed that it gives where the drone is. If a closure has no room for those margins, it has narrower ones and says so. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** A slow mission's exit may outlast the room, and it then lands.

**Tests.** `detour.TestADroneThatFliesItsWayOutStaysInsideIt`.
