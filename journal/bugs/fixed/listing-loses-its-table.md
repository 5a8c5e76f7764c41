# A cold server's listing of refs broke off if it could not read the rest of a table

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the new ways to read the log](../../reviews/new-ways-to-read.md). It was never released.
- **Showed:** A listing of 20,001 refs ended after 1,025 with "corrupt ref table", if a collection swept the table meanwhile, or the store failed for 2 s. An answer that has begun must end whole.
- **Cause:** A cold replica reads a table of over 8 MiB on demand. Tables used to be loaded whole, so Git's listings had no mark that sweeps heed, and a block was tried only once.
- **Fix:** A listing that has such a table is marked like a clone. A block is tried for 8 s, like one of a pack.
- **Test:** `TestListingOutlastsTheSweepOfATableThatIsReadOnDemand` and `TestListingOutlastsABriefFailureToReadATable` in `internal/replica`.
- **Cost:** A client that reads such a listing slowly holds up collection, as a slow clone does.
