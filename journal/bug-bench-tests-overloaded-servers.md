# Tests of the benchmark offer more than a starved server can do

2027-01-05. **Open.** Class: test.

- **Showed:** At a load of 400 on 18 cores, `TestSlowClonesAreHeldAndMetered` had 36 pushes refused as "too busy". On one core beside 8 busy loops,
  `TestFieldRunGetsRightAnswers/git` never counted a listing of a deleted branch.
- **Cause:** The load arrives by the clock. The two servers got half a core between them, and turned new work away, as they should. In the second,
  no deletion ended within the one second that is measured.
- **Tried, and taken out:** `6856330` ran a failed test again with a slower load, if the machine had starved it. That is running a test with a changed workload until it passes, which can hide a real failure.
- **Test:** Those two, which are as they were. They can still fail on such a machine.
