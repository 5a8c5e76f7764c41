# Tests of the benchmark offered more than a starved server can do

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** At a load of 400 on 18 cores, `TestSlowClonesAreHeldAndMetered` had 36 pushes refused as "too busy". On one core beside 8 busy loops,
  `TestFieldRunGetsRightAnswers/git` never counted a listing of a deleted branch.
- **Cause:** The load arrives by the clock. The two servers got half a core between them, and turned new work away, as they should. In the second,
  no deletion ended within the one second that is measured.
- **Tried, and taken out:** `6856330` ran a failed test again with a slower load, if the machine had starved it. That is running a test with a changed workload until it passes, which can hide a real failure.
- **Fix:** Each runs once, with a closed load. The same jobs fall due, but only 8 are under way at once, and what ends late is counted too. No request may fail, as before.
  The slow clones are kept until the last has had its first byte, and for a period more. The field's test has one run of 12 s in place of up to 21 of a second.
- **Test:** Those two, also on one core beside 8 busy loops. With clones that read at full speed the first fails, and with a kind of request left out the second does.
- **Cost:** They no longer require the servers to keep up with those rates, or to begin a slow clone within 2 s. Each request still has a minute. The second takes longer.
