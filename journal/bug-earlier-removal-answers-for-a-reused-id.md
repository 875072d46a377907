# An earlier removal answered for an id that was reused while the book was down

- **Found by:** reading the code for raw reservations.
- **How it showed:** An id was removed, used again while the book could not be written, and left to expire. Removing it then got 200 and the earlier entry, in place of 404.
- **Cause:** The request that reused the id had one try at marking the book's note of the removal.
- **Fix:** Every node of the provider sees the new entry in the index, marks the note once the book is back, and passes it over until then. Making the commit wait for the book was considered, but would hold up a restriction. The fix does not cover a node that catches up from a snapshot, if no sibling that saw the entry is left.
- **Test:** `TestAnEarlierRemovalDoesNotAnswerForAnIDThatWasReusedWhileTheBookWasDown`. It was not shown on real processes: the book must fail between a credential's check and the commit.
