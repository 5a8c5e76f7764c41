# An overload cut off pushes that were already logged

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `overload-cuts-off-logged-pushes.py`.
- **Showed:** Three servers of 512 MiB were sent more pushes of 200 refs than they could apply. Hardly any was refused. 2,995 had their connections broken, and a quarter of those applied. With pushes of 2 MB, 1,763 of 5,402 were broken while they were being sent.
- **Cause:** There were four.
  - Credits counted entries and packs, but not updates of refs. Each takes about 11 µs to apply, and 350 bytes until the replica's next checkpoint. One was due only after 32 MiB of records, which is 260 MB of those.
  - The heap's watch, and a full pool as a last resort, cut off requests that awaited a verdict. An answer of over 4 KiB also needed a turn, which a request that had been cut off could not get.
  - A push took its memory as its body came. So hundreds each had a part, and after a second they were cut off for each other.
  - Pushes of over 1 MiB counted against no account's share, so their listings were never refused.
- **Fix:**
  - A proposer marks its request before it sends an entry or a landing. From then until 3 s after the verdict nothing cuts it off, and one that has been cut off sends nothing. If another account needs its memory meanwhile, the pool is overdrawn.
  - A state counts its pushes' updates. The replica asks for a checkpoint at a 32nd of the memory, and its credit falls from a 16th. Pushes of over 8 refs wait from an eighth, and are refused after 6 s from a quarter. Its lag counts updates too.
  - Those pushes go in turn, as only those of over 256 refs did, and their line has a credit.
  - A push waits for its small memory before it begins, and that line has a credit. One that is cut off while it is sending is told why.
- **Wrong guess:** That sparing until the verdict was enough. Eight of 9,686 were still broken, between the verdict and the end of a long report.
- **A fault of the fix:** A refusal of Git's has status 200, so one that was cut off did not say that its connection would close, and the next push on that was broken. `TestSenderThatIsCutOffIsToldSoAndThatItsConnectionEnds` shows that.
- **Figures:** [Before and after.](../../measurements/overloads-on-six-cores.md)
- **Test:** `TestFullHeapCutsOffNoPushThatAwaitsItsVerdict`, `TestFullPoolCutsOffNoPushThatAwaitsItsVerdictAndServesOthers` and `TestOverloadOfLargePushesIsRefusedBeforeAnyBegins` in `flow`.
  `TestPushesOfManyRefsAreRefusedBeforeTheyFillTheMemory`, `TestReplicaThatLagsByManyRefsLosesItsCredit`, `TestLineOfPushesOfManyRefsHasACredit` and `TestEntryIsSparedOnceSentAndNotSentOnceCutOff` in `replica`.
- **Cost:** More checkpoints while pushes have many refs: one for each 90,000 updates and GiB of memory, at most once a second. A server of 256 MiB refuses a second push of 250,000 refs if the first has no checkpoint after 6 s.
