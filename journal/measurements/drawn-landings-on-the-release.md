# The seeded test of landings fails on the release

Topic: around Git.

2027-01-10. `TestDrawnLandingsAgreeWithAModelAndGit` was put into a checkout of 81d06a91, with the helpers from the top of `waiting_test.go`. One thing was adapted: that release's 202 has no `unchanged`, so the model's own word stood for it, and its check was left out. **All six cases failed:** three seeds, each with a queue and with checks alone.

| moves | cases that failed | how |
|---|--:|---|
| All | 6 of 6 | In four, a question about a dropped change began a new wait. In two, a question about a waiting one replaced its wait. |
| All but questions | 6 of 6 | A revert went on waiting, though it had nothing left to undo. |

The second row shows that it does not fail only for new words. A case stops at its first fault, so these runs say nothing of the other bugs.

That test draws waiting landings only.

## By every way

`TestDrawnLandingsByEveryWayAgreeWithAModelAndGit` draws the rest, on a branch with no protection, with checks, and with a queue. Requests are direct or wait, by Git, from a branch or from a fork,
and by all four strategies. Sources start from any value of `main`, share a file, build on each other, pull `main`, and undo a change by hand. It also draws repeats, reports, cancellations,
force-pushes of a source and of `main`, and reverts. Stock Git makes each merge, rebase and revert. It lets one waiting landing pass at a time, so it has no candidate of several.

It found no new fault in the servers, in 80 cases of 70 steps. Two failed because the test's commits were dated before their parents, which misleads `git rev-list`. They now have true dates.
Its first model shared the servers' mistake about [a change that lands beneath another](../bugs/fixed/carried-change-is-called-dropped.md). With the right rule, three of its six cases fail on the code from before that fix.

## The scripts

With this day's fixes, the scripts of all the known bugs of landings, access and secrets held, and twelve of earlier fixes of forks, LFS and landings.
