# The console hid things that a reviewer needs

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, in a browser.
- **Showed:** The log had no filter. A fork's commit showed no checks, and no commit said which are required. Landings cut off what it waited for.
  Under 720 px the log hid old values, and commits were unreadable. An empty repository's command failed from a detached HEAD.
- **Fix:** The log filters by ref and actor, live too. A commit shows what its target requires, and a comparison's links carry that target and its repository. Narrow rows wrap.
  The command names the default branch, quoted for a shell, since whoever named that may be hostile.
- **Test:** `TestBrowserFiltersTheLog`, `TestBrowserShowsTheChecksOfAForksCommit`, `TestBrowserOnAPhoneHidesNothing` and `TestCommandForAnEmptyRepositoryWorksFromADetachedHead`.
- **Left:** The cluster's page cannot be opened in an outage of storage. It names repositories, and a server cannot then tell that a token is unrevoked. A page that is open keeps its last figures, and says why.
