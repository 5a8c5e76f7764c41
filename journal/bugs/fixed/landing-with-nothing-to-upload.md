# A large landing panicked if nothing was left to upload when it was checked again

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** [An independent check of large landings, remembered tags and a landing's wait](../../reviews/checked-uploads-and-tags.md).
- **Showed:** Staged in `land`. While a large landing waited, its source was pushed to a branch, and a collection condemned a file that the source needs. The landing's request panicked. Nothing was lost.
- **Cause:** It came with [uploads that a stack links](refused-landing-served.md). The second check leaves out the objects that are live by then, which were all. The receiver went on to upload a pack that was not there.
- **Fix:** Such a landing is sent with no objects, like one whose source is in the repository.
- **Test:** `TestLargeLandingWhoseObjectsArePushedAtAnyStepLands` in `internal/repo/land`.
