# A command could deny a change that had been made

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A proxy sent a request twice, and passed on the second answer. After a 401, 403, 404 or 429, `import --replace` said "no ref was changed" though the first copy had applied.
  `repo set` said "it changed nothing". The Go client's `Commit` and `Land` gave `unauthenticated` if the token ended between the two.
  And a restore that was interrupted after it had been made said that it "can be run again", which undoes the pushes since.
- **Cause:** One copy's refusal was taken for the outcome of all.
- **Fix:** A restore needs its command's [consent](late-restore.md), so the command says "no ref was changed" only if it sent none, and an interruption keeps its words.
  The refusal of settings or hooks says that a copy may have changed them. The client says `unknown_outcome` if its token was good a moment before.
  A limit's refusal of a copy was [fixed later](limit-refuses-a-copy.md).
- **Test:** `TestReplaceNeverDeniesARestoreThatWasMade`, `TestInterruptedReplaceDoesNotAdviseARepeat` and `TestRepeatedSettingsAreNotDenied` in `admin`. The client's part went with [named positions](../../decisions/name-what-was-seen.md).
- **Cost:** A restore that is refused after its consent, as by the limit on refs, is reported as unknown, with the reason.
