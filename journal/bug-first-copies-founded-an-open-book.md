# Unused copies of the folders founded an open book

**Found by.** Independent testing of 89deb96.

**How it showed.** Folders were copied at set-up, and not moved. After the disks were lost, the originals founded an empty book that was ready, and the daily backup replaced the good file.

**Cause.** A genesis record stays good for ever, and a first book was always open.

**Fix.** Before a founder's node gives a book its first settings, it looks in a fresh index. If its provider has ever filed a flight, the book is closed until a restore. A provider that was admitted later is not covered, since flights under its id may be those of an earlier member with another secret.

**Cost.** A new pool's books take their settings only once the pool runs.

**Test.** `TestAFirstBookIsClosedIfThePoolShowsThatThereWasAnother`.
