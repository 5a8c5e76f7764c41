# A second purge exited 0 where the first had warned

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of purges.
- **Showed:** The old name still kept the secret for another fork, and only the first run said so.
- **Cause:** It knew those files only from packs that the first run had replaced.
- **Fix:** Each run lists the files of every name that it meets, and asks the forks that pin them. For a name outside the token, which it may not search, the ban records that it lent the objects.
- **Test:** `TestPurgeRepeatsWhatItHasNotReached` in `maintain`.
- **Cost:** A fork's purge lists its ancestors' files.
