# A volume was shown with heights that it did not hold

**Found by** independent testing of 34ed3f93.

**How it showed.** A flight asked for 40 to 60 m above ground that lay between 380 and 420 m, and was shown with 0 to 100 m. A rival was certified at 88 to 98 m. A shown volume that was sent back grew each time, so the console and `airpact exit --show-above` got 409 for a way out. `airpact history --show-above` printed heights above the ellipsoid with no label.

**Cause.** Filing widens a volume by the surface's range and error. Showing widened it by the range again, where it should have undone the first step.

**Fix.** `FromEllipsoid` is the inverse of `ToEllipsoid`. A volume that has no such heights stays on the ellipsoid, as one over unknown ground already did. `history` refuses `--show-above`, and labels its heights after `--above`.

The option that lost, on paper, showed one's own flights inward and others' outward, with the exact heights in a second field. The same numbers would have had two meanings, and any program that drops unknown fields would still have widened its volumes.

**Cost.** A rival's volume is shown with less than it holds over uneven ground, so a plan just above its shown ceiling can be refused. Over rough ground or tiles, a thin volume is no longer shown above the ground at all. A height that is not in whole centimetres comes back up to 1 cm narrower. Queries still go by all the sky that is held.

**Tests.** `heights.TestAShownVolumeIsTheSameSkyWhenItIsSentBack`, `api.TestAFlightThatIsShownAndSentBackHoldsTheSameSky` and `TestHistoryIsNotShownAboveAnotherSurface`.
