# One failed probe cut a long import

**Found by.** Independent testing of the fixes to 89deb96.

**How it showed.** A proxy reloaded during an upload of 40 s, and refused new connections for a second. The Python package cut the sound upload 6 s later.

**Cause.** The first failed probe ended the renewals of the try for good, in TypeScript too.

**Fix.** Probes go on. A try still ends after 6 s with no sign of life. Since its connection may be dead, it also ends ten minutes after a failed probe.

**Cost.** A connection that dies silently in a break of under 6 s is given up after ten minutes, and not 6 s.

**Test.** `test_an_import_outlasts_a_failed_probe_but_not_for_ever`, and "an import outlasts a failed probe" in TypeScript.
