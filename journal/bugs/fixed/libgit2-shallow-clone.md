# Every depth-1 clone by libgit2 1.9 failed

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** "invalid packet line". Debian's libgit2, which the tests used, has no shallow clones.
- **Cause:** `shallow` and `unshallow` lines ended in a newline. The protocol allows that, but stock Git sends none. The test that compared lines with stock Git's trimmed them first.
- **Fix:** They have none. Seeded requests now go to both servers, and the packets must be the same bytes. That showed two more differences, both fixed:
  a `shallow-info` section for a client whose shallow commits are all unknown, and no `version 1` line for a client that asked for it.
- **Differences that stay,** which the tests even out:
  - Kedge says `ready` as soon as the pack is small, which saves a round trip.
  - Stock Git names a shallow commit twice if two wants lead to it, and names or opens some that lie behind the new boundary.
  - In v0 stock Git acknowledges commits that it lacks once it is ready, and in v2 it leaves out the parent of one that it has acknowledged.
  - Capabilities, messages, the order of a boundary's lines, and what a pack leaves out for a client that has some history.
- **Test:** `TestBytesMatchStockGit` in `git/upload`; `TestListingsAndReportsMatchStockGit` and `TestOtherClients` in `lab/e2e`.
