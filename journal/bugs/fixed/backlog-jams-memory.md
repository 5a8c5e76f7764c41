# After a brief outage, requests waited a minute for each other's memory

2027-01-05. **Fixed.** Class: crash or hang. It came with [the second fix of the backlog](../open/backlog-after-an-outage.md).

- **Found by:** [An independent check of the quicker sweep and the longer backlog](../../reviews/checked-sweep-and-backlog.md).
- **Showed:** In an independent check, 200 requests a second each took half a MiB in four steps, on a server with 1 GiB. Storage was out for 5 s.
  Of 6,000 requests in 30 s, about 5,000 were refused, and some took 56 s. The jam lasted as long as the load. Before that fix about 550 were refused, and none took over 7 s.
- **Cause:** The backlog filled the small memory with requests that each had a part of what they needed. Only cutting some off ends that, and the fix put it off for 10 s, or 20 s among many tokens.
  What came free was then spread over all who waited, so that none had enough, and the jam formed again.
- **Fix:** The longer waits hold only while requests that wait for more small memory have at most a quarter of it. Otherwise the ordinary limits apply, also to those who are already waiting.
  After an outage, the oldest request gets memory first. In that staging about 500 are now refused, all within 5 s of the outage's end, and none takes over 7 s.
- **Test:** `TestBacklogThatGrowsInStepsDoesNotJamTheMemory` in `internal/server/flow`.
- **Cost:** A jam is still ended by refusing requests, which is [a known issue](../open/backlog-after-an-outage.md). At twice that load, with 300 tokens, 5,400 of 12,000 are refused.
  It was 11,000 with the second fix, and 4,400 before it.
