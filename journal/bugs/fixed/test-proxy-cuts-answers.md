# A test's proxy cut off a push's answer now and then

2027-01-05. **Fixed.** Class: test.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md).
- **Showed:** On a busy machine `TestDeletionJustBeforeABatchEndsAPush` failed with "transfer closed with outstanding read data remaining". Its proxy logged a cut answer 6 times in 160 runs.
- **Cause:** The proxy was not in full duplex. Go's server then closes a request's body when the answer begins, and a proxy that has yet to see that body's end drops its connection.
- **Fix:** It is in full duplex, as those of `lab/e2e` are. So are the four that the tests of `admin` put in front of a server, which were not seen to fail. No test demands less.
- **Test:** The same test passed 300 runs of 300.
