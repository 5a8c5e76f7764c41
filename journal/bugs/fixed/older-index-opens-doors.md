# After an older index was put back, a revoked token worked, and a fork read private LFS objects

2027-01-05. **Fixed.** Class: security.

- **Found by:** Known from an earlier round.
- **Showed:** With the list's index put back, a revoked token was admitted. With a parent's put back, its new LFS objects got
  positions that a fork could see.
- **Cause:** Only the log knew what was revoked, and how far forks see.
- **Fix:** Both are also empty keys outside the log. A server lists the revocations beyond the list's last change, and logs them
  again. An upload whose position a fork would see first takes the log past it, or is refused. If those keys are deleted too, the
  store has forgotten a confirmed write, and nothing can tell.
- **Test:** `TestRevocationOutlastsAnOlderIndex` in `internal/server/revocation`, and
  `TestForkSeesNoLFSObjectThatItsParentGainsAfterAnOlderIndex` in `internal/server`.
- **Cost:** New keys under `revoked/` and `forked/`. A revocation and a fork each take a listing and a write more, and an LFS
  upload a listing. A server lists once when it starts, and when the list has changed.
