# The seeded test of landings fails on the release

Topic: around Git.

2027-01-10. `TestDrawnLandingsAgreeWithAModelAndGit` was put into a checkout of 81d06a91, with the helpers from the top of `waiting_test.go`. One thing was adapted: that release's 202 has no `unchanged`, so the model's own word stood for it, and its check was left out. **All six cases failed:** three seeds, each with a queue and with checks alone.

| moves | cases that failed | how |
|---|--:|---|
| All | 6 of 6 | In four, a question about a dropped change began a new wait. In two, a question about a waiting one replaced its wait. |
| All but questions | 6 of 6 | A revert went on waiting, though it had nothing left to undo. |

The second row shows that it does not fail only for new words. A case stops at its first fault, so these runs say nothing of the other bugs.

The test draws waiting landings only. Direct landings, fast-forwards, and reverts of a change that has merged the branch are not drawn, and have tests of their own.

## The scripts

With this day's fixes, the scripts of all the known bugs of landings, access and secrets held, and twelve of earlier fixes of forks, LFS and landings.
