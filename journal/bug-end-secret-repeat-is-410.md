# A repeated end by secret got 410

- **Found by:** independent testing of a flight's life.
- **How it showed:** The repeat came five seconds later, at the flight's own provider.
- **Cause:** A pass was checked against the index alone, which had forgotten the flight.
- **Fix:** The owner looks in its archive. A rival has none, and still answers 410.
- **Test:** `provider.TestAnEndBySecretCanBeRepeatedAfterTheFlightIsArchived`.
