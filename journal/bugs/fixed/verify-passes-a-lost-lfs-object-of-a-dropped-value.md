# The loss of a withheld LFS object was called sound

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `verify-passes-a-lost-lfs-object-of-a-dropped-value.py`.
- **Showed:** Once a collection had withheld a mirror's dropped value, the store lost its LFS object. `kedge verify`, `bucket copy` and `repair` all exited with 0.
- **Cause:** They pass over a lost object to which nothing points, and did not look for pointers in the withheld pack.
- **Fix:** The search for a repository's pointers includes that pack. Only withholding asks for the list's alone.
- **Also:** With that pack lost, every collection failed, even after `--forget-dropped`. It now gives the pack up then. And the weekly sweep never withheld in an idle repository that had had `--forget-dropped` at level 9. It now collects any with dropped values that has not been written since the raise.
- **Test:** `TestLossOfAWithheldLFSObjectIsFound`, `TestCopyNoticesTheLossOfAWithheldLFSObject`, `TestForgettingTheDroppedValuesGivesUpTheirLostPack` and `TestSweepWithholdsAfterARaiseThoughEarlierValuesWereForgotten`.
- **Cost:** One more pack is searched, after a loss.
