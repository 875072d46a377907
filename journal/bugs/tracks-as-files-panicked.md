# Tracks and conformance as files panicked

**Found by** independent testing of 34ed3f93.

**How it showed.** Every request with `format=csv` or `format=geojson` got no answer, and left a stack in the node's log. The command line makes its files itself, so nobody had sent the parameter.

**Cause.** `answerFile` wrote through `download`, which needs the lease that only a lasting route has.

**Fix.** It writes an ordinary answer, which is also charged to its caller's memory.

**Test.** `TestTracksAndConformanceComeAsFiles`.

**Why no test saw it.** None sent the parameter, and the check of nodes' logs knew only a panic that ends a node. `TestEveryDocumentedCallIsAnswered` now sends every operation, parameter and enumerated value of the OpenAPI file to a real node. Each operation and each listed value of a parameter must succeed once, but for the four operations that need a provider's key. A listed value in a body need only get a documented answer. A logged stack now fails the tests with real processes, the fault runs, the benchmarks' tests and the shared rigs of both APIs.
