# A late merge from a fork's branch lands what that has gained since

2027-01-09. **The contract.** Class: wrong answer.

- **Found by:** A review of [the same bug within one repository](late-merge-lands-later-commits.md).
- **Showed:** A merge with `source_repo` and `?since=` is held, or sent twice. The fork's branch moves, and the later commits land.
- **Cause:** The position is of the target's log, and nothing orders that against the fork's.
- **Fix:** It is refused if an earlier value of its source has been landed on the target since the position. That stops a copy of a merge that applied, and one whose client has sent it anew.
  An independent tester got a copy past that with an annotated tag, and with a fork that was deleted and made anew. Tags are now peeled, and a reused name that was forked after the position is refused.
  Steps such as `~1` are taken from each earlier value.
  A merge can now name the fork's own position, in `Kedge-Source-Position`, and is then judged as one within a repository is. All three clients read it with the target's, at no further request. It is a header, so a caller's key still stands for the same request.
  Without that, a copy still passes if its old tag has been collected, if a branch there has taken the tag's name, if the fork's `HEAD` has changed, or if the name was reused by anything but a fork of the target.
- **Left:** A merge that names no position of the fork, was held, and was never repeated. Take two histories: the client pushes and then sends it, or sends it and then pushes. The request and both logs are the same, so no server can tell.
  The request must name the commit or that position.
- **Verdict:** What is left is linearizable: a request that has no answer may take effect later, and one that names a branch has asked for that branch. The manual says to name a commit to land just that. The guards stay.
- **Test:** `TestHeldMergeFromAForkLandsWhatItNames`, `TestCopyOfAMergeFromAForkLandsNoLaterCommit`, `TestCopyOfAMergeFromAForksTagLandsNoLaterCommit`, `TestCopyOfAMergeLandsNothingOfALaterFork`, `TestCopyOfAMergeFromAForksAncestorLandsNoLaterCommit` and `TestHeldLandingFromAForkTakesNothingLater`.
