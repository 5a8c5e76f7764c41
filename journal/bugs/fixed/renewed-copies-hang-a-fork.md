# A fork that was made during its ancestor's damage acknowledged no push after the repair

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a release that damage hid](damage-hides-a-release.md), which caused it.
- **Showed:** A parent with 1,000 forks lost its manifest. Each fork took a push, and one was forked. After the repair, on a store whose reads took 15 ms, each push to the new fork was refused after 12 s or got no answer.
- **Cause:** Each of those pushes had left the copy of a hold that was not logged. The new fork's own hold was only a copy too, so each push to it read them all, one after another.
- **Fix:** It was ended by [undoing the first fix of the chain](../fixed/parents-loss-stops-forks.md). Neither kind of copy is stored.
- **Test:** `TestForkGoesOnOnceItsAncestorsLogIsMended` in `maintain` checks that the damage leaves no such copy.
- **Cost:** The older bug is open again.
