# Forks that waited for a checkpoint outlasted an outage of storage by up to 30 s

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the core.
- **Showed:** One owner forked 48 repositories at once, and the store went silent. They were refused eight at a time, the last after 29 s, where 15 are promised.
- **Cause:** A fork waited for its checkpoint's place without heeding the store, and each checkpoint ahead of it took 4 s to fail. Undeleting and restores wait in the same place.
- **Fix:** That wait ends once storage is down, as the others do.
- **Test:** `TestForkThatIsQueuedEndsInALongOutage` in `maintain`.
