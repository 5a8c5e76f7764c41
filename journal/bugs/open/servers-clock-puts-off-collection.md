# A server's wrong clock kept a secret, and nothing could overrule it

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** [An independent check of seven fixes: clocks, revocations, unread requests and others](../../reviews/checked-clocks-and-unread.md).
- **Showed:** A server that was ten minutes fast took the deletion of a branch. Once the window had passed, `kedge repo gc` kept its objects and exited with status 3, even with `--break-clones`.
  A branch that was due did not expire. A collecting server that is slow does the same. That breaks `clocks`, `collected`, and "Branches age by the bucket's clock alone".
- **Cause:** The servers' clocks had been made [a second witness](stores-clock-is-believed.md), and always had the last word.
- **Fix:** `kedge repo gc --trust-store-clock` counts by the store's clock alone, and a `gc` that the clocks hold back names it. So no server's clock keeps a secret from being destroyed.

  **What is left** has no fix that does not bring the other bug back. Take a change whose server dated it ten minutes later than the store did. Either that server was fast, and the change is due.
  Or the store was slow, and it is not. The collector reads the same in both, so it keeps both or destroys both. It keeps them, since that bug is the worse: what is destroyed early is lost for good,
  and what is kept is only late. The delay is the clocks' difference, and at most twice the window, or twice the branch's time if that is longer. A difference of under a minute delays nothing.
- **Test:** `TestServersClockPutsNothingOff` and `TestServersClockKeepsNoGarbage` in `maintain`.
- **Cost:** A new flag, and `trust_store_clock` in the API. Whoever gives it while the store's clock is wrong loses history early.
