# The runbook for a lost key ends shipping unseen

**Found by.** Independent testing of 34ed3f93.

**How it showed.** After "A lost key", no node had `backup` in its settings. The metric went too, so neither alert could fire.

**Cause.** `pool.Former` listed the settings to keep. So did `add-node`, and both lost `terrain_dir` and `street_map`.

**Fix.** A new node gets all of the others' `node.json`, less what belongs to one machine, and the tiles within their folders. `AirpactBackupStopped` fires when a provider that shipped this week has no node that does.

**Cost.** A new node refuses to start until its machine has the tiles that its settings name.

**Test.** `TestANewNodeHasItsProvidersSettingsEvenAfterALostKey`, and a case in `deploy/alerts_test.yml`.
