# What format 4 had undeleted could never be purged

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of upgrades.
- **Showed:** Each purge exited 3, and the secret stayed in the bucket.
- **Cause:** That undelete held the repository's own files. A hold ended only once pins had replaced it, and nothing pins its own name.
- **Fix:** A release narrows each hold to the files that its holder still uses.
- **Test:** `TestPurgeNarrowsAHoldOnTheRepositorysOwnFiles` in `maintain`.
- **Cost:** A fork of format 4 that is put back by hand may have to copy files that its hold once kept.
