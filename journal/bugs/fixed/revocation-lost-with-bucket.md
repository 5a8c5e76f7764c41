# A revoked token worked again after the whole bucket was put back

2027-01-05. **Outside the model.** Class: security.

- **Found by:** An independent check.
- **Showed:** An independent check found that the list of promises held a revocation only against an older index. With three servers running, an exact restore of the bucket let a revoked token in again within 30 s.
- **Cause:** The restore removed the copies under `revoked/` too, and each server gave up its snapshot of the list for the older one.
- **Fix:** A server compares a list that does not continue its own with that, entry by entry, and with what it has answered since. It logs what is missing before it uses the new list.
  Then it tells the others, and stores the copies. If it cannot write, it refuses all tokens, as when it cannot read.
  A server that was not in use read nothing, so the token worked on new servers for as long as that lasted, and for good if it was stopped. It now reads the list every 30 s, and as it stops, while it knows of an entry that has not expired.
  Each server also keeps the entries in a file in its cache folder, with a checksum on each line. At its start it logs those that the list lacks, before it admits anyone.

  **No fix is possible** if no server remembers: the bucket is then, byte for byte, [one in which the token was never revoked](restored-in-mid-push.md). That is so if none runs through the restore, and none starts again with its cache folder.
  A server remembers [in memory](damaged-root-forgets-revocations.md), but a table that is too large for that only on its disk. If the restore takes such a table, a server whose disk has damaged its end does not count.
  The list has no limit, so no memory holds every one. And a disk can destroy all of a table, so reading on past the damage would not end that.
  A server that starts with an empty disk after the restore also admits the token until one that remembers has read the list. To ask its peers first would not end that, since it must work when it reaches none.
- **Verdict:** An assumption of the guarantees, and no bug. The store has dropped a confirmed write. A server that notices now [stops the cluster](../../decisions/fence.md), in place of comparing the two lists and reading them while idle. The file in the cache folder stays, so what it has is logged again once the cluster is resumed.
- **Test:** `TestRevocationOutlastsARestoreThatOnlyADiskOutlasts` and `TestRevocationThatNoServerRemembersCanBeRepeated` in `revocation`, and `TestOlderBucketStopsTheClusterUntilItIsResumed` in `e2e`.
- **Cost:** The file takes 62 bytes an entry, and is written again after each change, at most once a second. A server that has missed thousands of changes to the list may compare all of it once, at a few microseconds an entry.
  Until a day after the last revoked token has expired, an idle server makes a read every 30 s, and its stop can take 2 s more. An entry that is kept for ever makes that last for ever.
