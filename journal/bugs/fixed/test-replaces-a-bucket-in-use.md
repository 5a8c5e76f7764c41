# A test replaced a server's bucket while its committer was using it

2027-01-09. **Fixed.** Class: test.

- **Found by:** The race detector, in the project's own tests on da077c74.
- **Showed:** A race failed two tests of rollbacks.
- **Cause:** The tests wrote the server's configuration after warming it up, and the committer's timer read that to list markers.
- **Fix:** The tests' servers have a bucket that is replaced atomically. No assertion, seed or timing changed.
- **Tests at the time:** `TestRestoresToAndFroLoseOnlyAFileThatCameBackForItsReadBack`, with the race detector.
- **Test:** `TestCommitterReadsBackEachFileThatItHasWritten`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
