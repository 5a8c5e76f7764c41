# A change that has landed beneath another can still be told as dropped

2027-01-11. **Partly fixed.** Class: wrong answer.

- **Found by:** [The fix for such changes](../fixed/carried-change-is-called-dropped.md), which left it.
- **Showed:** The lower of two stacked changes goes on waiting after the upper has landed. If it is then cancelled, or its check fails, the feed says that it was dropped, though the branch has it. Asking with Git is right.
- **Cause:** The log has no objects, so the entry that moves the branch must name the waits that it brings. It cannot below level 10, a restore does not, and none can name a wait that began while it was on its way.
- **Left:** To look after the branch has moved would still race with the failure's report. Nothing more was built.
- **Test:** `TestAWaitThatHasLandedBeneathAnotherIsNotDroppedAtLevel9` in `api` is expected to fail.
- **Since then:** `wait-in-its-carriers-stack.sh` showed a lesser case, with no queue. If both checks pass together and the lower change comes later in the same stack, it ends as `unchanged`, and its `new` can be another agent's landing: 3 of 202 in a random run. It was not fixed.
