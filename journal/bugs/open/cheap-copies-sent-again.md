# A fetch sends a copied file again if that is cheaper than to find it

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of fetches.
- **Showed:** A commit copied a file of 32 KiB, and a client that had the file was sent it again. Git's server does not send it. It costs only bytes.
- **Cause:** [The search for copies](../fixed/copied-files-sent-again.md) ran only if it could save 64 KiB, and reads only twice as many bytes of the client's trees as it can save.
- **Fix:** It runs however little it can save.
- **Tried:** No bound on the trees either, as in Git. `BenchmarkMonorepo` has 100,000 files, and was also run with its 4,000 pushes in one pack, as after a merge.
  There a fetch of one commit took 26 to 32 ms of processor time in place of 0.3, since any new file may then be a copy. That is every agent's usual fetch, so it was not kept.
- **Left:** A copy of under half the size of the client's trees can still be sent. So can any other, once a cold server has waited for 32 blocks.
- **Test:** `TestFetchSendsNoSmallCopyAgain` in `lab/e2e` failed without the fix. `TestFetchSendsNoSmallCopyAgainFromAmongLargeTrees` is expected to fail.
- **Cost:** In three runs on a shared machine, that fetch took 0.23 to 0.39 ms in place of 0.16 to 0.21. With 4,000 unmerged packs it took 0.56 to 0.62 in place of 0.10 to 0.16.
