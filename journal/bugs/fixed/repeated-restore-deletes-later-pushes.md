# A repeated restore deleted the pushes since the first

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `repeated-restore-deletes-later-pushes.sh`.
- **Showed:** `kedge import --replace` was killed after its restore had applied. A branch was pushed, and the same command then deleted it. `kedge repo restore --at` did the same to its ref.
- **Cause:** Each run consented to whatever it found, and the log did not say which backup a restore had come from.
- **Fix:** From level 10 the state has the position of the last restore, and a digest of its refs. A receiver refuses a restore with a ticket and the same digest if it would change any ref, unless `again` names that position. It judges that again on the state that the client has consented to. The command still carries the export's bans, and exits with 1. `repo restore --at` looks for its own mark in the ref's events.
- **Not chosen:** Exit status 0, which would tell someone who meant a second restore that the repository has the backup's refs. A mark in the event alone, which would be gone after a weekend. A plain `--again`, whose own repeat would not be safe.
- **Cost:** One more pass over the backup's refs. A script that resets a repository to one backup must now give `--again`. Only the last restore is remembered, so one of another backup in between makes a repeat count as new.
- **Left as it is:** `repo delete`, `owner delete`, `import --force` and a first `mirror --force` take what they find each time that they are run, as they say. The window keeps what they took.
- **Test:** `TestNoRepeatOfACommandUndoesAPush` in `cmd/kedge` kills each command that goes through a server after each of its writes, pushes, and repeats it. `TestRepeatOfAnInterruptedRestoreKeepsThePushesSince`, `TestSecondRestoreOfABackupNamesTheFirst` and `TestSecondRestoreOfARefKeepsThePushesSince` in `admin`. Three tests of proxies that restore one backup several times now give `--again`.
