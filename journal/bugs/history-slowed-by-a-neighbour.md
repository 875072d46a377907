# One operator's large flights slowed every question of history

**Found by.** Independent testing of rights, privacy and limits.

**How it showed.** With 1,200 flights of 4,000 volumes in force at sea, each question about a town took 4 s.

**Cause.** Every question decoded and hashed all that was in force in its minute.

**Fix.** The last minute that was decoded is kept for all who ask, and `stored_mib` bounds what one operator can add. The script's three questions took 0.1 to 0.3 s, in one run. The first question about a minute still pays for everything in it. A leaf's hash covers its times in that minute, so it differs in every page. Storing all of them would add 32 bytes a minute for each flight in force, and a question would still unpack every plan of the hour, since a page is one compressed stream. A cure needs bodies that can be read in parts, with an index of their bounds. That was not built. A box for each holding, kept only by the reader, would not do: every answer carries a Merkle path, which needs the hash of every other leaf, and a leaf is hashed from its volumes. The answer is right, and the question runs as costly work, in its asker's own turns.

That cure has since been built: see [pages in parts](../pages-in-parts.md).

**Test.** `history.TestAQuestionDecodesNoLargeFlightThatIsFarAway`.
