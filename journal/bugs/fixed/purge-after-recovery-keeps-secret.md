# After a recovery, a purge left the secret in the lost log's files

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** An index was taken back from the copy. A purge then exited 0, and a pack that the lost log had written still had the secret. The same followed `begin-again`, and a start on a copy whose last pass was killed.
- **Cause:** The recovered log was in an earlier generation than those files. A sweep takes only files of closed generations, and the purge's last look took later ones for new.
- **Fix:** A purge first closes generations until no file of the name is of a later one, whatever put it there. `begin-again` begins beyond them, so a plain collection takes the old files, as its help says.
- **Test:** `TestPurgeAfterARecoveryTakesTheLostLogsFiles` and `TestFilesOfALogThatWasGivenUpAreCollected` in `bucketcopy`.
- **Cost:** One more listing for each name that a purge meets, and one entry for each generation that was lost.
