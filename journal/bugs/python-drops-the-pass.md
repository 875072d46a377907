# The Python client had no pass to give a drone

- **Found by:** Adding reports with passes to that client.
- **How it showed:** A flight's `flight_pass` was always `None`.
- **Cause:** `pass` is a keyword, so the generator renamed the field, and nothing mapped the name back. The scenarios missed it, since a model keeps members that it does not know, and the driver printed those too.
- **Fix:** The models' base maps `flight_pass` to `pass`, both ways.
- **Test:** The scenario "reports with passes" of `TestClients`.
