# Tests of the benchmark offered more than a starved server can do

2027-01-05. **Fixed.** Class: test.

- **Showed:** At a load of 400 on 18 cores, `TestSlowClonesAreHeldAndMetered` had 36 pushes refused as "too busy". On one core beside 8 busy loops,
  `TestFieldRunGetsRightAnswers/git` never counted a listing of a deleted branch.
- **Cause:** The load arrives by the clock. The two servers got half a core between them, and turned new work away, as they should. In the second,
  no deletion ended within the one second that is measured.
- **Fix:** The checks and the first run are the same. If that run falls short, the machine withheld over a second from it, and nothing but overload
  shows in it, its requests are spread over three times as long, and then nine times. That last run stands. A wrong answer, or any other failure, fails at once.
- **Test:** Those, beside the same loops. With clones planted that read at full speed, the first still fails, also beside busy loops.
