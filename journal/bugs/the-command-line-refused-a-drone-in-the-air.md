# The command line refused a drone in the air

**Found by** reading, and by a tester on real processes. `airpact fly --replace` gave 400 for a doubtful route that the API grants to a drone in the air.

**Cause.** The command first asked `POST /v1/route` for the volumes to print. That call knows of no flight, and refuses every doubt.

**Fix.** With `--id`, a 400 from that call is passed over, and the request itself gets the answer.

**Cost.** One more call for a route that is refused.

**Test.** `e2e.TestOperatorCommands`, "a drone in the air is not asked for the ground".
