# A flight's public key bought a thousand checks of signatures

**How it showed.** The bearer of `POST /v1/positions/passes` was the first report's token. The node compared only its key with the flight's, since the signatures cover a report that it had not yet read. Every provider has that key in its log. So any of them could send 4 MiB and 1,000 false signatures, at the cost of the share that the flight's provider's drones have.

**Fix.** The token for a call that is no report has a signature of its own, of the flight's id. The node checks that before it counts the call against anybody or reads its body. A stranger buys one check, as with a single report.

Checking the first report instead would have come after the body had been read.

**Left.** A node that is shown that token can show it to others, as it could the pass before. It opens only this call's door, and makes no report.

**Test.** `api.TestAPublicKeyIsNoBearerOfManyReports`.
