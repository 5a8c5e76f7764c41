# A mirror said that the source lacked an LFS object that the target had refused

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** An object reached the source after its ref, and was over a quota. The pass exited with 3, and never named the quota.
- **Cause:** [A refusal](one-refused-lfs-object-stops-a-mirror.md) was told only through a ref that waited, and the object was listed among the missing ones.
- **Fix:** A refused object is never called missing. If no ref waits for it, its reason is named, with status 1. A follower forgets it with the ref that waited.
- **Test:** `TestRefusedLFSObjectIsNotBlamedOnTheSource` and `TestRefusedLFSObjectIsForgottenWithItsRef` in `internal/admin`.
- **Cost:** When a waiting ref goes, the whole history is searched for pointers once more.
