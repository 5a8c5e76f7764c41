# Tests that CI found wrong after pins and `kedge clone`

2027-01-08. **Fixed.** Class: test.

- **A fork's copy was held too early.** The test held the first write whose key has the fork's name. That is now its entry in the list of forks, which comes before the limit,
  so both copies hung. We first put that down to a stalled disk, and lost a run of CI to the guess. It now holds the swap of the index.
- **Reflogs were compared in Git's order,** which is by the second. A clone that crossed one differed. They are now sorted.
- **Seen once, and not fixed:** `TestConformance` on Ceph found a probe's key left, at a load of 130. Probably a write stalled for over a second and was sent again, and the first landed after the clean-up.
- **Test:** the test of a creation that a limit refuses (since removed), `TestOddTreesAreLeftToGit`.
