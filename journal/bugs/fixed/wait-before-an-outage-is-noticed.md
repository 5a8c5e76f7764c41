# Requests that waited for memory from the first second of an outage were refused

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of three fixes for outages, and two for labels](../../reviews/checked-outages-and-labels.md).
- **Showed:** In an independent check, 2,500 requests of one token each took half a MiB during an outage of 5 s, on a server with 1 GiB. 157 were refused.
- **Cause:** They filled the small memory in under a second, before the outage was noticed. A wait's limit was chosen when it began, so theirs was 3 s, and not [the longer one](../open/backlog-after-an-outage.md).
  The tests did not show it, since their rig waits once more for a request's first memory than a server does.
- **Fix:** Once an outage is noticed, those who are already waiting get the longer limit too. [A jam](backlog-jams-memory.md) still takes it back.
- **Test:** `TestWaitForMemoryThatBeginsBeforeAnOutageIsNoticedLastsThroughIt` in `internal/server/flow`.
