# `repair` succeeded though a fork had lost its pin

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** The bucket lost an idle fork's key under `members/`. Repairs of the fork and of its parent exited 0, and the parent's next collections deleted files that the fork needed.
- **Cause:** Repair read pins only to find forks. Neither it nor `verify` looked at the pins of a deleted fork.
- **Fix:** Repair asks the repository, its listed forks and theirs whether all that they borrow is pinned, by the check that `verify` uses. It puts back the files of one that is not, guards it, and checks again. It makes a damaged pin again from its members. A deleted fork cannot log new pins, so there both commands fail, and say to undelete it. Putting the key back from the copy lost: a sweep may already be on its way to the files.
- **Test:** `TestRepairMakesAForkSafeAgain` and `TestLostPinOfADeletedForkFailsVerifyUntilItsWindowEnds` in `repo/maintain`.
- **Cost:** A repair reads the log of every fork that descends from the repository, eight at a time.
