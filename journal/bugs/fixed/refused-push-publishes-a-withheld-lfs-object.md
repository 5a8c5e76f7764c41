# An administrator's refused push showed a withheld LFS object to all readers

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check of [the fix that caused it](dropped-values-are-not-all-withheld.md). No release had it.
- **Showed:** A push of a dropped value was refused by a protection. Every reader could then download its objects, and after `--forget-dropped` for good.
- **Cause:** The mark was taken off before the push was judged.
- **Fix:** The push only [offers](../../decisions/stages-of-a-withheld-object.md) the object, which its pointer shows once it is stored. The next collection hides it again otherwise, even if the value has been forgotten.
- **Cost:** Until that collection, a writer who knows the id can bring the pointer in the administrator's place.
- **Test:** `TestOnlyAnAcceptedChangeBringsAWithheldLFSObjectBack` in `admin`.
