# After a loss in a parent with many forks, pushes to them got no answer

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a parent's loss that stopped its forks](../fixed/parents-loss-stops-forks.md).
- **Showed:** A parent with 1,000 forks lost its manifest, on a store whose reads took 15 ms or more. Each push to a fork waited 12 s. The first were refused, and the later ones were made and never answered.
- **Cause:** Only the copies of the holds then say whose each is. They were all read, one after another, after every push. A damaged copy of another fork's hold also stopped this fork.
- **Fix:** It was ended by [undoing the fix that caused it](../fixed/parents-loss-stops-forks.md). The copies are not searched while the parent's log is unreadable, and the push is refused.
  A first fix, which read 64 at once and remembered where each was, went with it.
- **Test:** None of its own, since the search is gone. `TestForksOutlastDamageToAnAncestorsLog` in `maintain` shows the refusal.
- **Cost:** The older bug is open again.
