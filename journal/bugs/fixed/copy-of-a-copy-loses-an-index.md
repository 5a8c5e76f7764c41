# A copy of a copy says that it has lost an index which it never had

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A pass ended between a new repository's key under `names/` and its index. In a rehearsal made from that copy, and in the next backup after its promotion, the name was listed as unreadable, and took no push.
- **Cause:** Only the first copy's marker says that the key may be from an unfinished pass. The second copy took the key, and not that excuse.
- **Fix:** From a bucket that is or was a copy, a name is copied only if it has an index. A pass still fails if that source has really lost one.
- **Test:** `TestNameThatAPassLeftWithoutAnIndexIsLostInNoLaterCopy` in `bucketcopy`.
