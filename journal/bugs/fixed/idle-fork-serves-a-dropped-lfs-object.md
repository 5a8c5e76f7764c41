# The sweep passed over repositories that still had something to withhold

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `idle-fork-serves-a-dropped-lfs-object.sh` and `sweep-never-retries-a-failed-withholding.sh`.
- **Showed:** A fork that was untouched, or had only grown, served for good an LFS object that its parent withheld. And after the store had refused one pack, no later sweep withheld a dropped commit.
- **Cause:** The sweep guesses from the index that a collection would gain nothing. That guess knew neither of a fork's ancestors, nor of a failure.
- **Fix:** It collects a fork whose ancestors may have dropped LFS objects. A collection that has failed to withhold logs one entry after its checkpoint, so the next sweep comes back.
  `fork-collected-before-the-raise-never-withholds.sh` then showed that a fork needs one more visit after the raise, as its parent does. `TestSweepWithholdsInAForkThatWasCollectedBeforeTheRaise` has that.
- **Left:** [A fork whose borrowed pack is mostly live.](../open/fork-of-a-large-mirror-never-withholds.md) While a fork pins its files, an idle parent was seen to be collected by every sweep. That costs three entries each time.
- **Test:** `TestSweepWithholdsInAForkThatHasOnlyGrown` and `TestSweepWithholdsWhatAnEarlierOneCouldNot` in `maintain`.
- **Cost:** The sweep opens each untouched fork that has inherited LFS objects. It reads the record of any other repository of one entry, if its index does not carry that.
  A fork that is collected can get its own copy of packs that its parent has since replaced: 10 MB in one check.
