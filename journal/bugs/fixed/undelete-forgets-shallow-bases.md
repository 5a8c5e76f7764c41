# After an undelete, a shallow clone that is behind uploads its whole tree

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of every promise.
- **Showed:** A clone that was one commit behind pushed one byte, and uploaded 1.2 MB. Without the undelete it took 468 bytes. That breaks `small-upload`.
- **Cause:** An undelete's entry carries neither the default branch's earlier values nor the clones' bases.
- **Fix:** From level 10 a deletion keeps the last 512 values and the newest 256 bases, and its undelete brings them back. The bases come back as old ones, so a listing still leaves out any that a collection may take.
- **Left:** A clone whose base is older than both uploads its tree once. So does one of a repository that was deleted below level 10.
- **Cost:** Up to about 26 KB for each deleted repository, in its name's manifest, and 35 KB with SHA-256.
- **Test:** `TestPushIsShownEarlierValuesAfterAnUndelete` and `TestShallowCloneUploadsOnlyItsChangeAfterAnUndelete` in `lab/e2e`.
