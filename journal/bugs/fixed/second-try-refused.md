# A push to unlisted refs did not always work the second time

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** With a trimmed listing, `git push --tags` of over 250,000 unlisted tags was refused every time. And two more refusals of one subject took the first one's refs out of the listing again.
- **Cause:** A refusal of the whole push never widened the listing. Prefixes for which there was no room were dropped.
- **Fix:** Any refusal widens it, and one for too many refs lists all. Prefixes for which there is no room are covered by a shorter one.
- **Test:** `TestPushOfTooManyUnlistedTagsWorksTheSecondTime` in `lab/e2e`; `TestLaterRefusalsTakeNoRefOutOfAListing` in `wal`.
- **Cost:** A subject that is refused often is sent longer listings for an hour.
