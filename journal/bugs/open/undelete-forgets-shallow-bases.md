# After an undelete, a shallow clone that is behind uploads its whole tree

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of every promise.
- **Showed:** A clone that was one commit behind pushed one byte, and uploaded 1.2 MB. Without the undelete it took 468 bytes. That breaks `small-upload`.
- **Cause:** An undelete's entry carries neither the default branch's earlier values nor the clones' bases.
- **Left:** Nothing was built. To carry them needs a new format, and the bug costs only bytes.
- **Test:** `TestPushIsShownEarlierValuesAfterAnUndelete` in `lab/e2e` is expected to fail.
