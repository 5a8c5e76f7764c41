# One large damaged LFS object kept the sound ones of its batch from being fetched

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a batch that offered damaged objects](batch-vouches-for-damaged.md), which caused it.
- **Showed:** An object of 400 MB was marked as damaged, and a read of the store took 700 ms. `git lfs fetch` then got nothing, not even a sound file of 15 bytes.
- **Cause:** A download batch read each marked object whole before it answered, and the client gives up after 30 s.
- **Fix:** The batch reads for at most 15 s, the smallest objects first. One for which there was no time stays marked, and is refused with the advice to push it again.
- **Test:** `TestBatchDoesNotWaitLongForLargeMarkedObjects` in `lfs`.
- **Cost:** An object that was put back by hand, and takes over 15 s to read, must be pushed again. Before, that was so from 30 s.
