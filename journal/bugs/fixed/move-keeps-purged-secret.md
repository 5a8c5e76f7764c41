# A move kept a purged secret in the copy of a repository that its source had deleted

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** A repository was renamed at the source during a move, and then purged. `'*' --finish` exited with 0, and the copy under the old name still served the secret.
- **Cause:** The mirror of a deleted repository was finished without a look at its name's bans, which only an administrator could read.
- **Fix:** It carries the bans as any other does, and stays unfinished while a ref here reaches one. A token that may read is told the bans of a free name.
- **Test:** `TestFinishOfManyHeedsThePurgeOfARepositoryThatWasRenamed` in `internal/admin`.
