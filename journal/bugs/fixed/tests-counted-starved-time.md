# Tests took a server with no processor for one that hangs

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** At a load of 400 on 18 cores, `TestLongRequestsTakeTurns` had client timeouts, and the import of `TestImportOfManyEditsOfALargeFile` was killed.
  Both fail in the same way on cores with 15 busy loops each.
  `TestDamagedCommitGraph` timed out in its `gc`, in two runs that shared that machine. It needs about 19 s of a processor.
- **Cause:** `testcluster` gave each request and each command 90 s by the clock. Nothing hung. Each test needs about 15 s of a processor, and did not get it in time.
- **Fix:** The limit is still 90 s, for all of that package's waits. It leaves out the time that the test's processes stood still or queued for a processor, as Linux counts it.
  On a quiet machine that is nothing. All the package's processes are added up, so a busy loop or another test's work also delays the report of a hang. No wait lasts over 15 minutes.
- **Test:** Those two pass beside the same loops. With a hang planted in the reading of a push's commands, the first still fails, also beside busy loops.
  `TestOnlyQueueingForAProcessorIsLost` and `TestThreadsOfChildrenAreRead` check the measure.
  With all its processes stopped for nine tenths of the time, `TestDamagedCommitGraph` fails at the same line before the fix, and passes unchanged after it. Its Git commands have no limit of their own.
