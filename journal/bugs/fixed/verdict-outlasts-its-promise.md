# A change could wait 45 s for its verdict, where 12 are promised

2027-01-09. **Fixed.** Class: broken promise. It came with [waiting by progress](../../decisions/progress.md), and was never released.

- **Found by:** A reading of that change against the list of promises.
- **Showed:** At 3.5 s a write, a push through a server with no peers was answered after 38 s. A landing could be refused after 30. `unknown-outcome` promises a broken connection or 504 after 12 s, and the bounds on late requests rest on that.
- **Cause:** The wait went on while the log moved, and the design's text was edited to fit.
- **Fix:** The limit and the text are back. What only served the longer wait is deleted, with its two tests.
- **Test:** `TestOutcomeIsUnknownAfter12Seconds` in `propose`, and `TestLandingIsUnknownAfter12SecondsThoughTheLogMoves` in `land`. Both failed without the fix.
  The expected failure `TestRacingCommitsAllLandOnASlowStore` now excuses an unknown outcome after 12 s, not 45, and no longer excuses a refusal.
- **Cost:** [On a very slow store, outcomes are unknown again,](../../decisions/progress.md#with-the-12-s-back) though fewer than at `61fd4104`. That reopens the bugs of [servers with no peers](../open/no-peers-on-a-slow-store.md) and of [rivals](slow-store-makes-rivals.md).
  [Servers that are starved of processors](../open/overload-slows-the-committer.md) leave some unknown too.
  No more is refused before it is sent: a server cannot tell which push will lose its race, and most of them win in time.
