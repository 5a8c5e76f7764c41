# Through a view's URL, a submodule got its parent's files

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** In a clone of `app.git/only/agent/42`, `git submodule update --remote` filled `lib/` with `app`. Through `/active` it failed.
- **Cause:** Git resolves `../lib.git` to `app.git/only/agent/lib.git`, which was a view of `app`.
- **Fix:** Such a path is redirected. `../../agent/lib.git` makes the same one, so the target asks the parent's `.gitmodules` which was meant, and refuses if it cannot tell.
- **Not chosen:** To serve the sibling in place would get past a proxy that filters by path. To ask the parent before the redirect needs the token, and Git with a credential helper
  forgets a redirect that follows a 401. To choose by which repository exists is wrong when the token cannot see one of them.
- **What no server can tell:** `../lib`, with no `.git`, makes the same request as the view `agent/lib`. So do a submodule's LFS requests, since git-lfs adds `.git` to a view. A view in the token avoids both.
- **Test:** `TestSubmoduleOfACloneFromAView` in `lab/e2e`.
