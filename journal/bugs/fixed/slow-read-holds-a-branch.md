# One slow read held up all of a branch's landings

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent review.
- **Showed:** It was found by reading. Landings and steps of the queue waited past their deadlines.
- **Cause:** The lock of the branch's line was held across reads of the bucket, and a wait for it ignored its request.
- **Fix:** No lock is held across a read. A question waits only for a rival that reads the very commit which it needs, and no longer than its own request.
- **Cost:** A lock for each commit that is read, in place of one for 64.
- **Test:** `TestASlowReadOfALineHoldsUpOnlyThoseWhoNeedIt` in `land`.
