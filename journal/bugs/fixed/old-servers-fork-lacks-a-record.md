# In a rolling upgrade, a fork was acknowledged without one of its parent's records

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of trusted writes](../../reviews/rules-trust.md).
- **Showed:** At level 8, a server of f9f247db forked a repository whose last record had not been written, into a name that had a log. A new server committed that.
  The fork was acknowledged, and a server with an empty cache could not clone it while the record stayed unwritten. The store was sound.
- **Cause:** Format 8 names that record in `Entry.Needs`, and leaves the look for it to the committer. [Trusting a confirmed write](../../decisions/trusted-writes.md) moved the look to the proposer, so nobody made it for an old one.
- **Fix:** A committer looks for the records that a forwarded or adopted entry needs. If one is missing it logs a stale verdict, as format 8 does.
- **Test:** `TestForkOfFormat8IsLoggedOnlyWithItsParentsRecord`.
