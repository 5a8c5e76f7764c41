# One plain push could make every gc fail

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `linear-push-stops-gc.sh`, `first-push-stops-gc.py` and `squash-stops-gc.py`.
- **Showed:** After a linear push of 281 MiB, a first push with a branch ahead of `main`, or a squash of three 20 MB files, each `gc` ended with "the repack has used up its budget". It never swept.
- **Cause:** A seal made whole each delta whose base was outside its segment, within a budget that did not count those bases. A collection returned the seal's error before its sweep.
- **Fix:** Such a delta [rests on its nearest kin](../../decisions/lost-bases.md). No failure of a seal, a merge or a derived file keeps a collection from sweeping. One that is only too costly is no error, and any other is reported after the sweep.
  A repository that was stuck is sealed by its next round or `gc`.
- **Test:** `TestSealDoesNotMultiplyTheFilesWhoseBasesItLeavesOut`, `TestCollectionSweepsThoughASealIsTooCostly`, `TestCollectionSweepsThoughASealFailsAndSaysSo` and `TestSealThatIsTooCostlyIsNotTriedInEveryRound` in `maintain`.
  `TestPacksThatAreStagedSideBySideKeepTheirDeltasOnEachOther` had required whole copies where a base was collected. It now requires deltas.
- **Cost:** A seal rebuilds two or three bodies for each such delta.
