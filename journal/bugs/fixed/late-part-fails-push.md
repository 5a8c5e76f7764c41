# A part that landed twice under KMS failed its push

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the stores.
- **Showed:** A part's connection broke, the part was sent again, and the first copy landed last, with another ETag. The completion got `InvalidPart`. It was staged with a proxy; no real KMS bucket was tried.
- **Cause:** `InvalidPart` was final.
- **Fix:** The upload begins again, as it does when it has vanished. A sweep aborts the first.
- **Test:** `TestUploadWhosePartWasReplacedBeginsAgain` in `bucket/s3`.
- **Cost:** None.
