# A revoked token worked again after the whole bucket was put back

2027-01-05. **Partly fixed.** Class: security.

- **Showed:** An independent check found that the list of promises held a revocation only against an older index. With three servers running, an exact restore of the bucket let a revoked token in again within 30 s.
- **Cause:** The restore removed the copies under `revoked/` too, and each server gave up its snapshot of the list for the older one.
- **Fix:** A server compares a list that does not continue its own with that, entry by entry, and with what it has answered since. It logs what is missing before it uses the new list.
  Then it tells the others, and stores the copies. If it cannot write, it refuses all tokens, as when it cannot read.

  **No fix is possible** if no server remembers: the bucket is then, byte for byte, [one in which the token was never revoked](bug-restored-in-mid-push.md). That is so if all were stopped for the restore.
  A server that is not in use reads nothing, so it writes the revocation again only at its next request with a token. Until one has, a server that started after the restore admits the token.
- **Test:** `TestRevocationOutlastsARestoreOfTheBucketWhileAServerKnowsIt` in `revocation`. `TestRevocationOutlastsARestoreThatNoServerOutlasts` is expected to fail.
- **Cost:** A server that has missed thousands of changes to the list may compare all of it once, at a few microseconds an entry.
