# When a paused committer woke, pushes through other servers could take over a second

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The project's fault check, `kedge-lab torture`.
- **Showed:** `kedge-lab torture failover` failed four runs of four on 19efcbf, on a busy machine: the slowest push took 1.1 to 1.9 s, of the 1 s that is promised. No push failed.
  On fb8b515, with the machine nearly quiet, it failed once and passed once, with 0.86 s.
  8e42762, from before this round's fixes, passed twice side by side with it, with 0.8 s. Nearly all the slow pushes began within 3 s of the committer's waking.
- **Cause:** Peers turn back to the woken server one by one, so it loses to the one that stood in for it, and yields. While it yields it announces, and the other adopts.
  A second after its last loss, a forwarded push made it forget its losses. Only a loser announces, but the yield went on, so nobody committed until it ended.
  That fault was old. But the fixes allowed five losses for three, and so the yield grew from about 1.1 s to 1.8.
  Also, a push waited unannounced through all five losses, and then for the other's next listing.
- **Fix:** Forgetting the losses ends the yield. And a committer announces what is waiting after its second loss, while it races on.
- **Test:** `TestCommitterThatForgetsItsLossesDoesNotSitOutItsYield` and `TestPreferredCommitterAnnouncesWhileItRacesOn` in `commit`. `go test ./lab/torture -run Failover -timed` judges speed, so CI does not run it.
  These are all the timed runs, on six cores of a machine at a load of 60 to 530. Some builds had logging added. The figure is the slowest push, in ms.

  | seed | 4215 | 7112 | 4212 |
  |---|---|---|---|
  | before | **1,506**, 483, **1,130** | 845 | |
  | after | 801, 575, 743, 690 | 675, 523 | **4,303**, 757, 521 |

  **The failure with seed 4212 stands.** It came in the middle of a pause, and not at a waking. For 17 s pushes were slow while listings were not, and a swap timed out.
  So the stand-in's writes probably stalled, on a disk that other work shared; nothing measured the disk in that run. Under a fake clock, stalled writes give such waits both with this fix and without it.

  **So does one with seed 11116,** on 37349c4, at 3.5 s. Again only pushes were slow, from 3 s before the waking, and the machine's waits for its disk rose from 1% to 25% in those seconds.
  With the store in memory that seed's slowest request took 574 ms, and with its writes slowed the pattern came back.
- **Cost:** One more marker in a contest that lasts for two swaps. In a split, a losing group's committer races again after a second, where it waited for up to 2.5.
