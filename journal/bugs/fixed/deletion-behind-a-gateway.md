# A gateway's timeout failed every deletion of many keys

2027-01-05. **Fixed.** Class: broken promise. It is what [an earlier fix](large-deletion-on-a-slow-store.md) left.

- **Found by:** An independent check that read the code.
- **Showed:** A store took 15 ms a key, behind a gateway that answers 504 after 5 s. A deletion of a thousand keys failed each time, so a sweep could never end.
  And on a store that takes over a second for any request, one stall was followed by a request for each key.
- **Cause:** Only silence made the batches smaller. They grew again only while a whole request took under a second.
- **Fix:** A 504 also begins them again at one key. They double while they take under a second more than that one did, and under 3 s in all.
- **Test:** `TestDeletionOfManyKeysTakesFewRequestsAfterATimeout` in `internal/bucket`.
- **Cost:** About ten more requests after a deletion that gets a 504.
