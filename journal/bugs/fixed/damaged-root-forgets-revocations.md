# One damaged spot on a disk still made a running server forget revocations

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [a damaged list](damaged-list-forgets-revocations.md).
- **Showed:** A restore of the bucket took a table of the list of revocations, and the disk damaged the last 64 bytes of a running server's copy. That server then admitted a revoked token, and so did new ones.
- **Cause:** The server's only copy of a table of over 256 KiB was on its disk. The root is at the end, and leads to both names of every entry.
- **Fix:** A server also keeps the list's tables in memory, checked against their links, and reads them there. So nothing that the disk does can make it forget. The disk keeps its copy, for `kedge repair`.
  That holds for a table of up to 12 MiB, which is about 80,000 entries, or a 128th of `--memory` if that is less: about 50,000 with `--memory 1GiB`. Clients can make the list as long as they like, so there must be a bound.
  The entries of a larger table cannot be recovered. But the server knows that it has lost some, so it admits nobody until it is restarted, and its error says to revoke the tokens again.
  Other servers are then as if [that one had not remembered](revocation-lost-with-bucket.md).
- **Test:** `TestBucketThatGoesBackIsStopped` in `fence`. This fix was deleted when [a rollback came to stop the service](../../decisions/fence.md).
- **Cost:** That memory for each table, which counts among the small files, and one more hash of it. A server that has lost entries needs a restart even if another has logged them again. At first it did so [with no rollback](damaged-revocations-need-a-restart.md) too.
