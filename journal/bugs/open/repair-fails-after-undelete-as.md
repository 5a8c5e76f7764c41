# A deleted fork's lost pin cannot be repaired once its name has been taken

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** `repair` says to undelete it, which then needs `--as`. After that, `repair`, `verify` and `bucket copy` still fail with the same advice. No data was lost.
- **Cause:** The deletion can still be undeleted again, and nothing pins files for a deleted repository.
- **Left:** Nothing was built. The report is true, so the fix is to pin again, which needs an entry that changes a deleted repository's pins.
- **Test:** `TestLostPinOfADeletedForkIsRepairedByAnUndeleteUnderAnotherName` in `maintain` is expected to fail.
