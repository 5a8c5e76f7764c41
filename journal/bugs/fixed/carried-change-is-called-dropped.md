# A change that had landed beneath another was said to wait, and then to be dropped

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `carried-change-is-called-dropped.sh`. The feed of 81d06a91 is as wrong. Its answer to Git was right.
- **Showed:** Two stacked changes waited, and CI passed the upper first, so `main` got both. Of the lower, Git said `Not yet landed`. A cancellation or a failed check then ended it as dropped.
- **Cause:** The log ended only the waits whose commit was a landing's very source. It has no objects, so it cannot see what is beneath that. A question was answered from the wait's row alone.
- **Fix:** Whatever moves a branch names the waiting landings whose commits it brings: a stack, a queue's step, or a plain push. The same entry ends them as landed. A question looks at the branch first, at any level.
- **Not chosen:** To have a server look at the waits after the branch has moved. A report of a failure could come between, and the log would drop the change by itself.
- **Cost:** A field of format 10. While other landings wait, a queue's step reads its members' commits again, for up to 2 s, and a push to their branch walks its new commits. A question about a waiting change reads its commits.
- **Left:** Below level 10, after a restore, or if the lower wait begins while the upper's entry is on its way, the wait lasts until its own turn. Git's answer is right then, but a cancellation or a failure is still told as a drop.
- **Test:** `TestAWaitEndsAsLandedWhenItsCommitLandsBeneathAnother` and `TestDrawnLandingsByEveryWayAgreeWithAModelAndGit` in `api`, and `TestQuestionTellsOfACommitThatHasLandedBeneathAnother` in `land`.
