# The test of shared reads of a pin failed by chance

2027-01-10. **Fixed.** Class: test.

- **Found by:** CI.
- **Showed:** `TestForksThatAreMadeTogetherShareTheReadsOfTheirPin` counted 6 reads, where 5 were allowed: in 287 runs of 1,000, and in none on 81d06a91.
- **Cause:** Since af431f03 a fork reads its pin again after its swap, to notice a store that has dropped it. The 40 forks reached that read at three instants, a whole read apart, so they did not come together. Whether the last instant took one read or two depended on the order of goroutines.
  The sharing itself is right: a key has one read under way at most.
- **Fix:** The test was replaced. A read of the pin now outlasts the forks' spread, so the bound follows from the design: two reads before the swaps and two after. That is 4, where 5 were allowed.
- **Test:** The same name. It passed 2,000 runs, and 100 with the race detector. Without sharing it counts 80.
