# After a loss in a parent with many forks, pushes to them got no answer

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a parent's loss that stopped its forks](bug-parents-loss-stops-forks.md).
- **Showed:** A parent with 1,000 forks lost its manifest, on a store whose reads took 15 ms or more. Each push to a fork waited 12 s. The first were refused, and the later ones were made and never answered.
- **Cause:** Only the copies of the holds then say whose each is. They were all read, one after another, after every push. A damaged copy of another fork's hold also stopped this fork.
- **Fix:** 64 are read at once, until the fork's are found. The server remembers where it met each fork's copy, and reads that one first. It still reads it for every push, so it trusts nothing that it remembers. A damaged copy is passed over.
  In the tester's case the first push now takes 1.5 s, and the others 0.5 s.
- **Test:** `TestForkAmongManyFindsItsHoldOnADamagedParentOnce` in `maintain`.
- **Cost:** After such a loss a server remembers up to 32,768 forks' keys, and then begins again. With tens of thousands of forks, a server's first push to one may be told to try again while the search goes on.
