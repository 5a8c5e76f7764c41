# The manual warned of two faults that Kedge did not have

2027-01-09. **Fixed.** Class: test.

- **Found by:** An independent reading of the documents.
- **Showed:** It said that a clock that is set forward shortens a folder store's retention window, and that a deleted repository's keys end when it is erased. The promises have neither exception.
- **Cause:** The warnings were wrong. Retention goes by [ticks](../../decisions/ticks.md) on every store, and an erasure keeps each key for its hour.
- **Fix:** Both are removed. No code changed, so neither test below has failed.
- **Test:** `TestClockThatIsSetForwardEndsNoRetentionInAFolder` and `TestKeyOutlastsTheErasureOfItsRepository` in `lab/e2e`. The first moves the files' dates and the server's clock, and not the machine's.
- **Cost:** None.
