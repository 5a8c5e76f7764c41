# A deleted fork's lost pin could not be repaired once its name had been taken

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** `repair` said to undelete it, which then needs `--as`. After that, `repair`, `verify` and `bucket copy` still failed with the same advice. No data was lost.
- **Cause:** The deletion can still be undeleted again, and nothing pinned files for a deleted repository.
- **Fix:** `repair` writes a new pin and a membership. That seemed to need a new kind of entry, and does not: a collection asks a member what its name uses, not which pins its log names. The checks find the membership by listing.
- **Limits:** A sweep of the parent that was already running [could delete the files after the repair](sweep-undoes-a-repair.md), and a deletion that is on its way still can. `verify` then says so, and another repair puts them back.
  So an undelete never relies on such a pin: it pins anew, or copies.
- **Test:** `TestLostPinOfADeletedForkIsRepairedByAnUndeleteUnderAnotherName` and `TestRepairedPinKeepsADeletedForksFilesForItsWindow` in `maintain`.
  `TestLostPinOfADeletedForkFailsVerifyUntilItsWindowEnds` replaces a test that wanted the repair to fail. It erases the parent before the undelete.
- **Cost:** Until that deletion leaves the window, its checks list the members of the parent's pins.
