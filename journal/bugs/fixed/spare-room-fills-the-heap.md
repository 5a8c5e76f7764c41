# Five owners' huge webhook bodies filled the heap, and another's requests were cut off

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [slow receivers that took all the room](slow-hooks-take-the-room.md), which caused it.
- **Showed:** With `--memory 1GiB`, five owners each had a body of 93 MiB waiting for a slow receiver. A sixth owner's pushes and listings were reset in 12 of 48 rounds.
- **Cause:** In the spare room a body counted as at most 12 MiB, whatever its size.
- **Fix:** Bodies of over 12 MiB there also count by their size, against 48 MiB. One that is larger gets no spare room. At first one such was let in, and a second tester still saw resets in 9 of 15 runs.
- **Test:** `TestManyOwnersKeepBoundedBytesOfHugeBodies` in `webhook`.
- **Cost:** One or two owners could then hold up another's huge body, until such bodies came to [wait on the disk](slow-hooks-take-the-room.md).
