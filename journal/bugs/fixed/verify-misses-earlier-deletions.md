# `verify` passed over what an undelete needs

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** A repository was deleted and its name used again. With one of its LFS objects lost, `verify` said "sound". Reading for the same mistake showed that it also skipped the history that a fresh undelete had brought, as did `repair`.
- **Cause:** Each of `verify`, `repair`, the copier, the pins and the sweep had its own list of the files that a state needs.
- **Fix:** They share `State.Needs`. `verify` and `repair` go through one list of LFS lineages, with the pending objects and every deletion.
- **Test:** `TestVerifyChecksTheLFSObjectsOfEarlierDeletions` and `TestVerifyAndRepairCoverThePastOfAFreshUndelete` in `repo/maintain`. `TestNamesOfLFSObjectsOutlastCheckpointsForksAndUndeleting` had asserted the wrong answer, and now wants the loss reported against the deletion.
- **Cost:** `verify` reads the LFS objects of the name's deleted repositories too.
