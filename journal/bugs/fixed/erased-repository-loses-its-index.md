# A new log began over the lost index of an erased repository

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** The name could be created again at position 1, without its bans. The copy then held its index.
- **Cause:** An erased repository has nothing but its index, so no file showed the loss.
- **Fix:** A sweep writes the empty key `erased/OWNER/NAME` first, and a name's first entry looks for it. Names that an earlier release erased get it when they are next swept.
- **Test:** `TestNoLogBeginsOverAnErasedRepositorysLostOne` in `bucketcopy`.
- **Cost:** One more key for each erased name, and one more read for each creation, beside its listing.
