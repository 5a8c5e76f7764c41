# Over 1,024 packs of large blobs could make every gc fail

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `many-large-packs-fail-every-gc.py`. It came with 70026527, and was never released.
- **Showed:** Each `gc` swept, and then failed with "a merge would leave its packs no better". The packs were never merged.
- **Cause:** Their merge took in a small pack that had been searched. It only copied, so that one came out unsearched, which counted for more than any number of packs saved.
- **Fix:** A merge that takes in packs of large blobs need only leave fewer packs.
- **Test:** `TestCopyThatJoinsLargeBlobPacksMayTakeInASearchedPack` in `maintain`.
- **Cost:** The small pack is searched again.
