# A test said that a server did not follow again, though it did

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestServerWithNoRequestsStopsFollowingAndCatchesUpInTime` failed with "it does not follow again" in 5 runs of 100.
- **Cause:** The test took what the server received in one second, less the blocks that it passed on to peers. But a server can pass on a block
  that it did not receive in that second. A block has up to 256 KiB, and a second of the log about 350 KB. In another 391 runs the figure was under its bound 8 times.
  Each time the server had passed on 230 to 262 KB, had received under 5 KB besides its feed, was a follower, and had applied about 100 entries, as in the other runs.
- **Fix:** The test counts the bytes that come down the tree to the server. The workload, the second and the bound, half of the earlier rate, are the same.
  In those 391 runs the figure was 0.74 to 0.93 of that rate.
- **Test:** That one. It failed 3 times of 3 with each of two planted faults: a replica that rests again at once, and one that never returns to the tree.
  The old figure was within its bound with the second, because such a replica still gets the log in other ways.
