# A passer-by landed on a waiting drone in two changes

- **Found by:** independent testing of drones' holds.
- **How it showed:** A flight was refused a landing on a low waiting drone. It booked one for after the hold, and then got the refused plan.
- **Cause:** The exception for a late flight's own pad ignored that pad's times.
- **Fix:** The flight may come no sooner than it has booked. To demand only that the booking meet the hold would not do, since each report makes the hold longer.
- **Cost:** A landing that is brought forward is refused while another drone reports from that pad.
- **Left:** A take-off that is added in the past still earns the pad. To ignore pads that are over would also refuse a drone that is late off its own; that was not tried.
- **Tests:** `index.TestALaterBookingEarnsNoLandingOnAWaitingDrone`, and `TestKnownIssueAPadThatIsBookedInThePastEarnsALandingOnALowDrone`.
