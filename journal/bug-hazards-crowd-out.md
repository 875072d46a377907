# One operator used up its provider's hazards

- **Found by:** independent testing of rights and limits.
- **How it showed:** After 10,000 declarations, another operator's stray drone got 403 and no hazard. The same happened at a rival custodian.
- **Cause:** Hazards that nodes drew counted against one quota for the provider.
- **Fix:** No drawn hazard counts, nor does a declaration of up to 128 vertices. A flight has few of either, so the quotas on flights bound them. See [where a drone is](where-a-drone-is.md).
- **Test:** `index.TestNoQuotaRefusesADroneItsHazard`.
