# A saved plan lost the mark on its fence

**Found by** independent testing of 34ed3f93. A returned `.plan` was saved in QGroundControl and filed again. Airpact's fence, 60 m wide, then counted as the operator's, so no detour was found.

**Cause.** The mark was a member of the polygon, and QGroundControl writes only the members that it knows.

**Fix.** The mark is now in the corners: each coordinate, in units of 1e-7°, leaves 3 when divided by 8. That should also survive an upload and a download, and an edited fence rightly becomes the operator's. Drawing the fence again and comparing was considered, but another day's margins give another fence.

**Cost.** A corner moves by up to 7 cm, of 12 that the fence has to spare. A file that v0.6.0 wrote, and QGroundControl has saved, still counts as the operator's.

**Test.** `route.TestAirpactsFenceIsKnownByItsCornersAlone`.
