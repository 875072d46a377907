# Leads that led to no change

Independent testing of 89deb96 left these, which have no test.

| Lead | Finding |
|---|---|
| A key in a webhook's URL is given back whole | Only its own operator's credentials read it, and a receiver trusts a message by its signature. The manual now says so |
| A `.plan` that was made offline can name the wrong autopilot | Nothing in the file shows that. A route's `autopilot` overrides it, and QGroundControl's source has a warning for the upload of such a plan |
