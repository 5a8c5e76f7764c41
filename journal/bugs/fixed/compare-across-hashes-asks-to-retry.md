# A comparison of two repositories with different hashes said "try again shortly"

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of SHA-256 repositories.
- **Showed:** `GET ~/compare` with a `source_repo` of the other hash answered 503, which clients repeat. The server logged "malformed tree entry".
- **Cause:** The source's trees were read with the target's hash. Landings and checks looked at the hash, and comparisons did not.
- **Fix:** `ResolveIn` refuses, so the API and the console answer 409 and name both hashes.
- **Test:** `TestHashesDoNotMix`.
- **Cost:** None.
