# Where no row tells of an earlier release's landing, some repeats are not known

2027-01-10. **Partly fixed.** Class: wrong answer.

- **Found by:** The fix of [the other cases](../fixed/landing-without-a-record-lands-again.md).
- **Showed:** The repository came by an export or a mirror, or the landing is from below level 9 and has left the window. A repeat was then merged like a new change, if the first request gave its own author or committer, if its rebase dropped a commit, or if the repeat is of an earlier commit of a squash.
- **Cause:** Nothing in the commits tied such a landing to its source.
- **Fix:** Such a commit now has the header `kedge-landed`, with a hash of each commit that it stands for, [sealed against amending](../fixed/amended-squash-stops-its-source.md). So the record goes wherever Git takes it, at any level, and through another host too. Anyone can write the header, so it counts only if the commit's tree has the changes. It holds 16: the source, and the oldest, so that those between are refused as building on a landed commit.
- **Cost:** 13 bytes and 17 for each mark. [Every squash and rebase has one since](../fixed/moved-repository-forgets-the-ninth-squash.md). No storage request.
- **Left:** The landings that earlier releases made. Their commits are byte for byte what `git merge --squash` or `git cherry-pick` can make, and a change that someone has only picked and reverted must still land. So no rule on commits can be right for both, and for level 8 nothing else remains. In a squash of over 16 commits that has merged a side branch, a commit of that branch may also lack a mark. And of an earlier release's commits with one author and second, only the latest eight are looked at. Nor is a source known that was amended on a clock over a minute ahead, or that the API made for the same subject in the second of its landing.
- **Tried, and taken back:** f95f2122 has the code, with 5eed77c7 and 0ed0b2c1. The state bounded the *foreign* history: what came with a first push, a mirror or a restore, or before level 10. A source was refused if a commit there had made its changes, and they had since been undone, or if the search read over 64 MiB. An independent check found five faults, which were worse than this bug. No release had them.
  1. A landing never set the bound. So in a new repository all of the branch was foreign: landings fell from 200 a second to 11, and all were refused after 780 (`landings-leave-a-new-repository-foreign.sh`).
  2. The search's merges were outside the landing's budget, and one change stopped a queue (`moved-repository-stops-a-queue.sh`).
  3. A change of one line of a 1 MB file, 8 commits behind, was dropped by an upgrade, a restore or a mirror's push (`honest-landing-is-refused-after-a-move.sh`).
  4. The bound followed no amendment, merge or change of the default branch, so repeats still landed (`moved-repository-forgets-after-a-change-of-its-branch.sh`).
  5. Waiting reverts were dropped as being from before a move, which masked `stale-revert-outlives-a-git-pull.py` and `git-pull-hides-a-stale-revert.sh`.
- **Weighed, and not built:** Carrying level 9's rows in exports and mirrors. No release has a route that reads them, or an entry that writes them without a landing, so it takes both, and a file in the export. The earlier release, from which one would move, would still not give them. It would help only with a landing made before the upgrade, and repeated after both the upgrade and a later move. A row is believed without a look at the trees, so an imported one could also make any change count as landed.
- **Remedy:** Before a move, let the agents settle their unanswered landings.
- **Test:** `TestEveryKindOfLandingIsKnownWhereNoRecordIs`, `TestSquashOfManyCommitsIsKnownWhereNoRecordIs` and `TestMarkOnAnotherChangeStopsNoLanding` in `lab/e2e`. `TestUnmarkedLandingWithItsOwnCommitterIsKnownWhereNoRecordIs` is expected to fail.
- **The other way:** An earlier release's API commit, with an author and a committer of no email, looks like a copy. So [a pick from its first minute](../fixed/cherry-pick-of-an-api-commit-blocks-landing.md) is taken for its source.
