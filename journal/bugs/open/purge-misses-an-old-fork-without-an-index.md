# A purge passes over an old, unlisted fork whose index is lost

2027-01-09. **Open.** Class: security.

- **Found by:** An independent check of the last fixes to purges.
- **Showed:** An older release had renamed the parent three times, and the bucket had lost the fork's index. The purge exited with 0. After `kedge bucket take-back` the fork served the secret.
- **Cause:** The search for unlisted forks lists only indexes.
- **Left:** List the folders of data too, and report each that has no index. There was no time to try it.
- **Test:** `TestPurgeTellsOfALostLogThatMayBeAnOldFork` in `maintain` is expected to fail.
