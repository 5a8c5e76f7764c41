# A purge missed renamed repositories, and the forks from before a rename

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of purges.
- **Showed:** It exited 0 while a fork of the old name served the secret. A purge of the old name missed the new one, and any purge a fork of a fork that an older build had erased.
- **Cause:** Forks were listed only under their parent's name of that time, and an undelete under another name nowhere.
- **Fix:** A purge descends from every name in the repository's [identity](../../decisions/kin.md), and a rename is listed under the old name. Every log is read once, at level 7, to list what older builds did not.
- **Test:** `TestPurgeFollowsRenames`, `TestPurgeTellsOfAForkUnderANameThatAnOlderBuildHasForgotten` in `maintain`.
- **Cost:** That one reading, which at level 6 each purge repeats. So does each purge of a repository that an older build undeleted twice. A deleted old name that has the secret now needs `--forget-deleted`.
