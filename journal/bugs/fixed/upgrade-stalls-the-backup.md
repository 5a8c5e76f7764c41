# An edit through an older server failed every later pass

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** In a rolling upgrade, a limit was set through a server of the last release, or the secret was rotated there. The copy held the key, and its time stood still.
- **Cause:** An older server drops the stamp, so its edit looked like a key that was made anew.
- **Fix:** A stamp says whether it began on an older build's value. Until it has seen level 7, the copy takes such a table if some limit is left, and such a data key if either version has two secrets. An older server's removal of the last limit, or its whole rotation between two passes, cannot be told from a loss, and still needs `--accept`.
- **Test:** `TestEditsByOlderServersAreCopiedUntilTheLevelIsRaised` in `bucketcopy`. It was also staged with the last release's servers.
- **Cost:** Below level 7, the copy takes an unstamped table that has been put back, or that has a wrong digit. It also takes a data key that an older server has made anew in the middle of a rotation.
