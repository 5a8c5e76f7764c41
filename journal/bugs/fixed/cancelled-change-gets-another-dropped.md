# A change was dropped for failing beside one that had been cancelled

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A search cleared a change, which was then cancelled. The search's commits still had it, and a later change that failed only beside it was dropped.
- **Cause:** A search forgot the changes that it had cleared, though they lie beneath its suspects.
- **Fix:** It remembers them. If one is dropped for any reason, the search ends, and its suspects are merged again.
- **Cost:** Up to 63 positions for each search. It binds from level 10.
- **Test:** `TestASearchEndsIfAChangeBeneathItsSuspectsIsCancelled` in `wal`.
