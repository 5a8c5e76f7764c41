# A repeated restore undid a new default branch

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `repeated-restore-undoes-a-new-default-branch.sh`.
- **Showed:** The default branch was changed after a restore. The same `import --replace` exited with 0, said that no ref had changed, and changed it back.
- **Cause:** [The test for a repeat](repeated-restore-deletes-later-pushes.md) compared only refs, and a restore also sets the default branch.
- **Fix:** It compares that too.
- **Not chosen:** Adding the default branch to the backup's digest. The command can choose it by what the repository has, so a repeat might pass for a new backup.
- **Cost:** A backup that differs from the last one only in its default branch needs `--again`.
- **Test:** `TestSecondRestoreOfABackupKeepsANewDefaultBranch` in `admin`.
