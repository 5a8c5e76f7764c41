# Where no row tells of an earlier release's landing, some repeats are not known

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The fix of [the other cases](landing-without-a-record-lands-again.md).
- **Showed:** The repository came by an export or a mirror, or the landing is from below level 9 and has left the window. A repeat was then merged like a new change, if the first request gave its own author or committer, if its rebase dropped a commit, or if the repeat is of an earlier commit of a squash.
- **Cause:** Nothing in the commits tied such a landing to its source.
- **Fix:** Such a commit now has the header `kedge-landed`, with a hash of each commit that it stands for, [sealed against amending](amended-squash-stops-its-source.md). So the record goes wherever Git takes it, at any level, and through another host too. Anyone can write the header, so it counts only if the commit's tree has the changes. It holds 16: the source, and the oldest, so that those between are refused as building on a landed commit.
- **Cost:** 13 bytes and 17 for each mark, in those commits alone. A squash or a rebase of one commit with the default people is as it was. No storage request.
- **What that left:** The landings that earlier releases made. Their commits are byte for byte what `git merge --squash` or `git cherry-pick` can make, and a change that someone has only picked and reverted must still land. So no rule on commits can be right for both.
- **Second fix:** Where the two cannot be told apart, neither lands. From level 10 the state bounds the *foreign* history: what came with the default branch's first push, a mirror or a restore, or before level 10. The bound is a commit for the default branch, and a date for the others. Forks and undeletes keep it.
  A source is refused if a foreign commit with no row, and no mark of another source, has made the changes of one of its commits, and landing it would make them again. The refusal says to cherry-pick it. A pick that was pushed since the move stops nothing, as before.
  That also closes two finds of an independent check. In `moved-repository-forgets-the-ninth-squash.sh`, over eight copies shared an author and a second. In `moved-repository-relands-a-merged-in-change.sh`, the source had merged the landed one from an older base.
- **Not chosen:** To carry level 9's rows in exports and mirrors. That takes a file, a route and an entry. It would do nothing for level 8, for a move that has been made, through another host, or from a server that lacks the route.
- **What it costs:** A change that was picked and reverted before the move must be picked anew. A source that is older than the move reads the commits between, and the trees of those that are foreign. Beyond 64 MiB it is refused, with the advice to rebase. Other sources read nothing more. The state has an id and a date more.
- **Limits:** An earlier commit of an old squash is not known if a later one of it rewrote the same lines; that mostly conflicts. Nor is a landing whose request gave its committer a date before its source's.
- **Test:** `TestEveryKindOfLandingIsKnownWhereNoRecordIs`, `TestSquashOfManyCommitsIsKnownWhereNoRecordIs`, `TestMarkOnAnotherChangeStopsNoLanding`, `TestChangeThatItsCommitsDoNotTellOfIsRefusedAfterAMove` and `TestPickedChangeLandsUnlessThePickIsFromBeforeAMove` in `lab/e2e`. `TestLandingOfAnEarlierReleaseIsNotRepeatedAfterAMove` there has 81d06a91 make the landings.
