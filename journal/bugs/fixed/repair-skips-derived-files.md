# `repair` succeeded while `verify` failed on a derived file

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** With a snapshot pack, a path filter or a commit graph missing or damaged, `repair` put back nothing and exited with 0, though its copy had the file. Nothing was lost.
- **Cause:** It read only what a cold start needs.
- **Fix:** It then reads the repository's derived files too, and puts back the bad ones. One with no good copy is dropped, as `repo gc` does, and made again. A deleted repository can drop none, so there it counts as lost.
  A fork that shares a dropped file needs a repair of its own.
- **Test:** `TestVerifyPassesAfterTheRepairOfADerivedFile` in `repo/maintain`.
- **Cost:** A repair reads those files, and may log an entry for each kind.
