# A test damaged a file in a way that the race detector took for a race

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestAFarFetchMakesNoDeltas` failed once under `-race`, and with it every test that ran beside it.
- **Cause:** it changes a commit graph's bytes between two fetches. Only a `git` process lay between that and the server's next read, and the detector cannot see through one.
- **Fix:** the bytes are changed under the lock that each request takes first. The test asserts what it did.
- **Test:** that one, with `-race`.
