# The LFS uploads of a push went on after its repository was deleted

2027-01-05. **Partly fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** An independent check deleted a private repository during a `git push` of 60 LFS files. The next upload made the repository anew, so a plain undelete was refused.
  Where a public repository had taken the name, a stranger who knew the ids read 57 of the objects from it. The push's refs were rightly refused.
- **Cause:** A link named only the repository's name. [The redirect of a push](../fixed/reposted-push.md) does not reach git-lfs, which is given the remote's own URL.
- **Fix:** A link, to upload or to download, has the position of its batch, and is refused after a later deletion. There are no verify calls and no locks to bind.
  - git-lfs gets 300 for that upload. In 3.3, and by reading in 3.7, it answers a 4xx or 5xx with a new batch, except for 422, after which it exits with 0. Only a 3xx that is no redirect is a final failure.
  - No answer keeps it from asking about its next 100 objects, or its next ref's. So the refusal leaves a *stop* in the bucket, and every server refuses that token's batches of uploads to that name.
    The stop ends when the token lists the refs for a new push, or after 5 minutes.
  - On the way: an object whose bytes did not match its id got 422, so `git push` succeeded without it. git-lfs now gets 400.
  - Since 2027-01-08 [an upload to a free name is pending](../../decisions/lfs-catalog.md), so none revives a name, or keeps it from being undeleted.
    The stops stay. Without them, the rest of a refused push's objects would reach a successor.
  - Since 2027-01-09 [another subject's later repository does not show them](../fixed/upload-to-a-free-name.md). And for 5 minutes after a deletion, a successor that another subject has made
    takes git-lfs's batches only from a subject that has since listed for a push. [That needs format level 7](../fixed/new-lfs-push-to-a-successor-refused.md).

  **Still open:** the objects reach a successor that the pusher's own subject makes or lists for a push, or any that has the name below level 7 or when a client resumes after 5 minutes. That takes a deletion that none of the push's requests meets. It falls before the first batch, between two, or while every upload fails for another reason. The next batch is then taken for a new push.
  So it is if the stop cannot be stored, or if the same token lists for another push between the last refusal and that batch.
  A batch has the token, a ref's name and the pointers. git-lfs keeps no cookie and no redirect, and a proxy hides its connection. So that batch is, byte for byte, the first of a
  `git lfs push` that began after the deletion, which sends no push's listing first. An independent check recorded both from git-lfs 3.3, and found the same headers and body.
  That alone does not rule out a fix: a server could remember that the token had listed for a push before the deletion, and refuse its batches until it lists again. That would close the test's case, where the token does nothing else.
  But a listing does not say that a push will follow, or when it has been given up. So it would cost a write for each push's listing, and refuse the `git lfs push` of whoever deletes a repository and fills it again. No while is long enough for a client that is paused.
  And no server can close the case of a token that two clients share. One lists before the deletion and one after, then one of them dies, and a batch arrives. It must be refused if the second died, and taken if the first did, and the server has seen the same bytes.
  For the same reason those clients share a stop: one's stale push gets the other's batches refused, and the other's new push ends the stop.
  To take the objects and hide them until a push points to them would break `lfs`, by which an accepted object is served.
- **Test:** `TestUploadsOfAPushEndWithItsRepository`, `TestUploadsDoNotReviveADeletedName`, `TestRefusalOfALinkIsFinal`, `TestUploadsOfAPushDoNotReachAnotherSubjectsSuccessor`, `TestLinksAreForOneRepository`, `TestStopBindsOneTokenAndLapses` and `TestPushOfADamagedObjectFails` in `lfs`;
  `TestSweepDeletesOnlyLapsedStops` in `maintain`. `TestDeletionJustBeforeABatchEndsAPush` and `TestStalePushStopsNoOtherClientOfItsToken` are expected to fail.
- **Cost:** git-lfs prints only "Invalid status for PUT …: 300" for such an upload. A stopped token's `git lfs push` is refused for 5 minutes, and so may be a new `git push` of its own while the old one still runs.
  Under a name that has ever been deleted, each push and each batch of uploads reads one more key.
  In the 5 minutes after a deletion, a bare `git lfs push` to another subject's successor must follow a `git push --dry-run`.
