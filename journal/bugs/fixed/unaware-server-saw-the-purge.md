# A test's unaware server sometimes saw the purge

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestForkThatIsPurgedAndPutBackUnderAPushIsMadeSafe` failed in 5 runs of 400: the push's outcome was unknown.
- **Cause:** The test is about a server that misses a fork's purge and its return, but it held only that server's writes. The collection pauses for a random time after the purge, and a poll could fall into that pause.
  A purge forgets all verdicts, so "unknown" was then the right answer.
- **Fix:** Its reads are held too, from just before the purge. It still sees the deletion, and the assertions are the same.
- **Test:** That one passed 1,600 times. Without the look that follows a push, it fails 20 times in 20.
