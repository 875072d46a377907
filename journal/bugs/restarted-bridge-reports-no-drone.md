# A restarted bridge reported no drone if one of its flights was closed

**Found by.** Independent testing of the clients and connectors at 34ed3f93.

**How it showed.** One command served two flying drones, and one flight was cancelled in the air. The command was killed and started again with the same arguments, as a supervisor would. It exited at once. Neither drone was reported, and a rival was cleared onto the cancelled one.

**Cause.** The start refused any closed flight, although a running command goes on serving one.

**Fix.** The start uses the running command's rule. It fails only if none of its flights can take a report any more. A flight that cannot be read still fails it, since that is how a mistyped id shows.

**Cost.** None.

**Tests.** `mavlink.TestACommandThatStartsAgainReportsTheDroneOfAClosedFlight` and `mavlink.TestACommandFailsAtOnceOnlyIfNoFlightTakesReports`.
