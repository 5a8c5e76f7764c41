# One late look stopped a repository's swaps, and a fleet without peers fell apart

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** [An independent check of linking only what has been seen](../../reviews/checked-linking.md).
- **Showed:** While the read of one new file was late, no push to the repository was committed. If it failed, every entry of its record failed.
  When no record could be read for a second, 300 servers without peers did 36 to 70 loops a second of 250, in about one run in four.
- **Cause:** [The committer looks for a file before it links it](restored-in-mid-push.md), and made no swap meanwhile. Announcers took that for its death, and raced.
  Swapping on was not enough: the records that had piled up were linked together, and 300 servers each read them all.
- **Fix:** Swaps wait for a look for two writes' time at most, and not at all for a crowd. That is safe, since a file that every backup of one version has is in every backup of
  a version that was built on it. While reads are late, a crowd's records are 750 ms apart. A file that cannot be read fails only its own entry. Of two that commit for one crowd, one yields at its third loss in a row.
- **Tests at the time:** `TestLookThatHangsHoldsUpNoOtherEntry`, `TestFileThatCannotBeReadFailsOnlyItsOwnEntry` and `TestSlowLooksStarveNothingBesideABusyStreamOfPushes` in `commit`;
  `TestFleetWithoutPeersCarriesTheLoad` in `sim`, which is unchanged.
- **Test:** `TestFleetWithoutPeersCarriesTheLoad`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
