# A landing or a commit that its client had given up was merged onto a newer branch

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** A late commit with no key and no `old` overwrote a newer file. A late merge landed again after it had been repeated and reverted, or the branch had been reset.
- **Cause:** These are made on whatever the branch has become, so no old value stops them.
- **Fix:** The stacker asks each sender's socket after it has taken its snapshot, and a stack applies only if its branch has not changed since that. For when
  no close arrives, a landing is checked against the branch's events since its request began. It does not apply once the branch has left its `old`, been rewritten, or had
  the same source landed. Edits that have waited 12 s get 503 rather than overwrite a file that was written after they arrived.
  **What is left** has no fix that lets racing commits land, as they are promised to. Take a commit A that waits while a commit B to the same file lands. Either A's client has given up and sent B, or
  they are two clients that race. A token may be shared, so the server sees the same in both, and only A's age is a hint. So within those 12 s it can still overwrite, and it may have [lain unread](unread-request.md) before them. The limit was first one second: then, with a store that took 500 ms to write, 173 of 192 honest commits to one file got 503. A key, `old` or `?since=` rules that out.
  An independent check found that the API's commits and merges took no position, so an unread one landed again after its branch was put back. They now take `?since=`, and the Go client sends it.
- **Closed:** Kedge's clients no longer waive their position. They send an overtaken commit anew, so racing commits still land, and one that was given up does not: see
  [the decision](../../decisions/name-what-was-seen.md). A plain commit with no `old`, `base` or `since` overwrites whatever its paths hold when it arrives. That is the contract.
- **Test:** `TestCallThatWasGivenUpPassesNoNewerChange`, `TestRacingCommitsAllLandOnce` and `TestALandingThatWasGivenUpDoesNotLandOnceItsBranchIsPutBack` in `client`.
  In `server`: `TestLandingIsNotMergedAgainOnceItsClientHasClosed`, `TestSlowCommitLandsOverOtherFiles`, `TestCommitThatRacesForAFileLandsThoughTheStoreIsSlow`,
  `TestLateRequestIsNotPreparedAgainOverAChange`, and for the contract `TestUnreadRequestWithNoKeyAndNoPosition`.
- **Cost:** A landing that races a force-push of its branch gets 409. Commits with no key that race for the same file for over 12 s get 503. An order to a stacker has four more fields. The Go client reads the position before each commit or landing.
