# Branches did not expire in a repository that was pushed to seldom but steadily

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** With a push in every retention window, a branch outlasted its rule until the log had 64 entries.
- **Cause:** The repository was too busy for the sweep, and too quiet for routine work.
- **Fix:** The sweep expires branches in every repository that has such a rule. It also collects one that has had no checkpoint for a
  retention window.
- **Test:** `TestSweepAllTendsARepositoryThatIsPushedToSeldomButSteadily` in `internal/repo/maintain`.
- **Cost:** The sweep reads the index of busy repositories too.
