# Redials swamped a slow proxy

- **Found by:** independent testing of forks and of the core, with proxies between all nodes.
- **How it showed:** After a restart of 15 nodes, a slow proxy got 2,700 connections in 8 s, and at times ran out of files.
- **Cause:** Handshakes with a slow peer were limited, but only once connected. Each link still connected ten times a second and closed again, which is 2,100 a second for 15 nodes. A proxy pays for each, so it grew slower still.
- **Fix:** While a handshake is under way, a link connects only if it may start another, which is once a second. A peer that answers nothing is dialled as often as before.
- **Test:** `TestASlowPeerIsNotFloodedWithHandshakesOrConnections`.
