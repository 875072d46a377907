# After a restore, a shift's repeat said that its flights had moved by 0 s

**Found by.** A tester of backups and restores.

**How it showed.** The restore lost the shift's record. Its repeat listed a flight that stood ten minutes later as done with `moved_s` 0, and the command said that it had been blocked.

**Cause.** The repeat chose the flight as it was after the move, and measured from there.

**Fix.** Such a flight has moved by `by_s`, and the token that it replaced is left empty. If the shift had `delay_up_to_s`, nothing says how far it moved, so it is listed as `record_lost`.

**Cost.** None.

**Test.** `shifts.TestARepeatMovesNothingTwiceThoughTheBookHasLostItsRecord`.
