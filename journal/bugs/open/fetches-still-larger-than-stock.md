# Some fetches are still sent far more than by stock Git

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of fetches, and reading the code after the fix.
- **Showed:** Four ordinary fetches were sent up to a thousand times what Git's server sends. It costs only bytes.
- **Cause:** Rules that saved processor time, and had been judged on pushes by Git to one branch.
- **Fix:** [One rule for new deltas, a weighed "ready", and thin packs for partial clones](../../decisions/fetch-sizes.md).
  With `tree:N`, a base is now any object within that depth of the client's nearest trees. Such a fetch reads those levels once more.
- **Left:** Files of over 32 MiB, whose deltas would need both versions in memory, and [rarer cases](../../decisions/fetch-sizes.md#still-over-the-target).
  With SHA-256 and Git 2.56, one step of 1,301 in 18 seeds was over: in seed 12, a depth-1 fetch after one of depth 50 took 29,072 bytes for stock's 7,639. It repeats, and was not traced. CI runs six seeds.
- **Test:** `TestFetchesAreAsSmallAsStockGits` and `TestSmallChangesToLargeThingsMakeSmallFetches` in `internal/git/upload` failed without the fix. So did `TestFetchWithAFilterOfTreesGetsDeltas` in `lab/e2e`. `TestFetchGetsADeltaForAVeryLargeFile` there is expected to fail.
