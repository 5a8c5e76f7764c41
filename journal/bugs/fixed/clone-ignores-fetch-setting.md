# `kedge clone` ignored settings that nobody had thought of

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** With `remote.origin.fetch` set, Git got the notes and `kedge clone` did not.
- **Cause:** It left the clone to Git only for five listed settings.
- **Fix:** The list is turned round: `settings.go` names the settings and variables that are harmless, and any other leaves the clone to Git.
  An independent check took `protocol.allow` and a relative `core.attributesFile` off the first list.
- **Cost:** With an unlisted setting a clone has Git's speed, and `--revision` needs Git 2.49.
- **Test:** `TestTheUsersSettings`, `TestOnlyKnownSettingsAreNotLeftToGit`.
