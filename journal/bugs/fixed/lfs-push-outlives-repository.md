# The LFS uploads of a push went on after its repository was deleted

2027-01-05. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** An independent check deleted a private repository during a `git push` of 60 LFS files. The next upload made the repository anew, so a plain undelete was refused.
  Where a public repository had taken the name, a stranger who knew the ids read 57 of the objects from it. The push's refs were rightly refused.
- **Cause:** A link named only the repository's name. [The redirect of a push](reposted-push.md) does not reach git-lfs, which is given the remote's own URL.
- **Fix:** A link, to upload or to download, has the position of its batch, and is refused after a later deletion. There are no verify calls and no locks to bind.
  - git-lfs gets 300 for that upload. In 3.3, and by reading in 3.7, it answers a 4xx or 5xx with a new batch, except for 422, after which it exits with 0. Only a 3xx that is no redirect is a final failure.
  - On the way: an object whose bytes did not match its id got 422, so `git push` succeeded without it. git-lfs now gets 400.
  - No answer keeps git-lfs from asking about its next 100 objects. That batch is, byte for byte, the first of a new `git lfs push`: git-lfs keeps no cookie and no redirect, and a proxy hides its connection.
    So for a while a refusal left a *stop* in the bucket, which refused that token's batches for 5 minutes. That missed a deletion between two batches, and clients that shared a token stopped and released each other.
  - From format 9, [only a change that points to an object gives it to a reused name](../../decisions/lfs-private-uploads.md). The stops are gone.
- **Test:** `TestDeletionJustBeforeABatchEndsAPush`, `TestStalePushStopsNoOtherClientOfItsToken`, `TestEveryAcceptedPointerGivesAnObjectToAReusedName`, `TestRefusedPushGivesNoObjectToAReusedName`,
  `TestUploadsOfAPushEndWithItsRepository`, `TestUploadsDoNotReviveADeletedName`, `TestRefusalOfALinkIsFinal`, `TestLinksAreForOneRepository` and `TestPushOfADamagedObjectFails` in `lfs`.
- **Cost:** git-lfs prints only "Invalid status for PUT …: 300" for an upload by an old link. Under a reused name, others see an object only once a change points to it.
