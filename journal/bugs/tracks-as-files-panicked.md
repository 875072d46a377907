# Tracks and conformance as files panicked

**Found by** independent testing of 34ed3f93.

**How it showed.** Every request with `format=csv` or `format=geojson` got no answer, and left a stack in the node's log. The command line makes its files itself, so nobody had sent the parameter.

**Cause.** `answerFile` wrote through `download`, which needs the lease that only a lasting route has.

**Fix.** It writes an ordinary answer, which is also charged to its caller's memory.

**Test.** `TestTracksAndConformanceComeAsFiles`.
