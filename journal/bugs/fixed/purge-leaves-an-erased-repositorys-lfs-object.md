# A purge succeeded, and left the LFS object of an erased repository

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check with random commands.
- **Showed:** A secret was in the first push after a fork. Its repository was deleted and erased. The bytes stayed in the bucket and its copy, and a purge said "Purged".
- **Cause:** A pin's bound allows for the keys of format 4, and so spared one stamp more than a fork has of later keys. The purge looked only at keys that some repository may have.
- **Fix:** The sweep gives later keys their exact bound. The purge lists all the LFS folders of each name.
- **Left:** [One other way](erased-repositorys-lfs-object-is-pinned.md) was fixed later.
- **Test:** `TestUploadJustAfterAForkIsErasedWithItsRepository` and `TestPurgeTakesTheLFSObjectOfAnErasedRepository`.
