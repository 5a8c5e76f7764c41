# Where no row tells of an earlier release's landing, some repeats are not known

2027-01-10. **Partly fixed.** Class: wrong answer.

- **Found by:** The fix of [the other cases](../fixed/landing-without-a-record-lands-again.md).
- **Showed:** The repository came by an export or a mirror, or the landing is from below level 9 and has left the window. A repeat was then merged like a new change, if the first request gave its own author or committer, if its rebase dropped a commit, or if the repeat is of an earlier commit of a squash.
- **Cause:** Nothing in the commits tied such a landing to its source.
- **Fix:** Such a commit now has the header `kedge-landed`, with a hash of each commit that it stands for, [sealed against amending](../fixed/amended-squash-stops-its-source.md). So the record goes wherever Git takes it, at any level, and through another host too. Anyone can write the header, so it counts only if the commit's tree has the changes. It holds 16: the source, and the oldest, so that those between are refused as building on a landed commit.
- **Cost:** 13 bytes and 17 for each mark, in those commits alone. A squash or a rebase of one commit with the default people is as it was. No storage request.
- **Left:** The landings that earlier releases made. Their commits are byte for byte what `git merge --squash` or `git cherry-pick` can make, and a change that someone has only picked and reverted must still land. So no rule on commits can be right for both, and for level 8 nothing else remains. In a squash of over 16 commits that has merged a side branch, a commit of that branch may also lack a mark.
- **Not tried:** Carrying level 9's rows in exports and mirrors. That takes a file in the export, a route to read the rows, and an entry to write them.
- **Remedy:** Before a move, let the agents settle their unanswered landings.
- **Test:** `TestEveryKindOfLandingIsKnownWhereNoRecordIs`, `TestSquashOfManyCommitsIsKnownWhereNoRecordIs` and `TestMarkOnAnotherChangeStopsNoLanding` in `lab/e2e`. `TestUnmarkedLandingWithItsOwnCommitterIsKnownWhereNoRecordIs` is expected to fail.
