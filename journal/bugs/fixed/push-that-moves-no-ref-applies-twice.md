# A push that moves no ref applied twice

2027-01-09. **Fixed.** Class: wrong answer. It was in f9f247db.

- **Found by:** The simulation, with seed 262484 at a4c53aa5.
- **Showed:** Two copies of one labelled push were both accepted, 16,389 positions apart. The push deleted a ref that did not exist.
  No ref took a wrong value, but the log had two events for one push.
- **Cause:** The receipt of an accepted push lasts for two windows, or 16,384 positions. A later copy is stopped because one of its refs
  has changed since its listing. If every update's old value is also its new one, no ref has, so nothing stopped the copy.
  For the same reason, the search of the events for a forgotten acceptance found nothing, and such a copy could be told a plain refusal.
- **Fix:** Such a push's entry has a stamp of at most its listing's position and one window. So it turns void before any copy's receipt
  can be forgotten, and its client is told that the outcome is unknown. A new listing succeeds. No verdict changes, so this holds at level 8 too,
  once no server of f9f247db takes pushes. A check against the receiver's snapshot would not do: the receiver can be paused after it.
- **Left:** A push with no label has no receipt. If it moves no ref, [it is known by what it says](idle-push-makes-two-events.md).
- **Test:** `TestPushThatMovesNoRefAppliesOnce` in `access`.
