# A landing moved a branch that had a protected tag's name

2027-01-05. **Fixed.** Class: security.

- **Found by:** Not recorded.
- **Showed:** With a branch and a tag `v1`, and the tag protected with `keep_namesakes`, another writer's push to the branch was refused. A merge, a push to `refs/for/v1`
  and a commit that raced a landing all moved it, and `git clone --branch v1` gave that commit.
- **Cause:** Pushes and restores each asked the rule on namesakes. Landings asked only the branch's own protections.
- **Fix:** All three ask one `wal.Guard`. A landing records whether an administrator sent it. A stack says that it was made under this rule, and one that
  does not is judged as before, so no log that is already written changes its verdicts.
- **Test:** `TestProtectionsBindEveryWayToWriteABranch` in `internal/server/api`, and `TestLandingsMindNamesakesButEarlierStacksKeepTheirVerdicts` in `internal/log/wal`.
- **Cost:** Two new fields in the log, whose format stays 4. An earlier build of that format refuses to read a log with a new stack, and so never judges it otherwise.
  While such a build runs, it can still land on a namesake.
