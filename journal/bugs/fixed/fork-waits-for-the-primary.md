# A busy repository's first fork took over 15 s once writes were 200 ms late

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** The independent check of the promises, with `kedge-lab torture --servers 40 --seed 14114`.
- **Showed:** The run's first fork took 16.8 s on a healthy server. With 20 pushes a second and 200 ms added to each write, a first fork took 16 to 18 s, and a second 12 s.
- **Cause:** Two. Nothing told the primary that a first fork was waiting, so its next round could be 10 s away.
  And a fork took its parent for quiet if nothing changed for 156 ms, which is less than one swap on such a store. It then wrote a checkpoint itself, which took up to 15 s beside the busy committer.
- **Fix:** A first fork that waits logs a hold of no keys, which changes nothing. A primary that commits a hold has its next round 4 s after the last, as it does once the repository has forks.
  A log that has had 32 entries in its last seconds is quiet only after a second without a change. Those forks now take 4 s and 6 s.

  A shorter wait for the primary, of 4 s, was tried first. The first fork still took 16 s, and on a fast store forks took 14 s. [Slower stores still delay a fork](../fixed/slow-forks-under-overload.md), and that seed failed again on a busier machine.
- **Test:** `TestForkLogsNothingInItsParent` in `maintain`.
- **Cost:** One more position in a busy parent's log for its first fork. A fork just after a burst of pushes can wait a second longer. A primary of an earlier build reads the hold, and keeps its pace.
