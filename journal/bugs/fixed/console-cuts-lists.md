# The console cut lists and names without a word

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A force-push that was a push's seventh ref was not shown. Compare stopped at 100 conflicts and 50 commits. Names were cut at 13 characters, and batched landings named nobody.
  55 deleted names made the first page say "No repositories here". A diff showed no change of mode. A search found a repository only by its owner, and its own URL was a bare 404.
- **Cause:** Each bound was set for the server's sake, and its page had no words for it.
- **Fix:** Forced updates and deletions come first, and each event has pages of its own. Compare pages its commits, and says when it stopped looking for conflicts. Names wrap.
  The list of repositories goes on past deleted names, and [a search matches any part](../../decisions/console-tells.md#search). A diff shows modes, submodules' commits and carriage returns. A repository's URL leads to its page, and answers `go get`.
- **Test:** `TestLogHidesNoRefOfAPush`, `TestLogNamesEveryoneInABatchOfLandings`, `TestCompareSaysWhatItLeavesOut`, `TestDiffShowsWhatIsNotText`, `TestListsFindWhatThereIs`, `TestARepositorysURLLeadsToItsPage`, `TestGoGet`.
