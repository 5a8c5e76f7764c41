# An event was never delivered if its commit woke no sender

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** No post came after a swap with no answer, after a stand-in committer restarted, or for a change made with
  `--bucket`, until the next push. The fault check's steady pushes hid that.
- **Cause:** A sender ran only when a commit woke it, or when the members changed.
- **Fix:** One server patrols. It lists the indexes of the repositories that have hooks, and has each looked at until it is seen
  caught up in that version. A marker written before each push would spare the listing, but costs the push a write. The fault
  check now also has repositories that get one push, and then none.
- **Test:** `TestEventThatWakesNobodyIsDeliveredAndIdleHooksAreNotRead` in `internal/server/webhook`.
- **Cost:** The cluster makes one listing every 15 s, and at most two a second however many repositories have hooks. An idle one
  is not read. With 3 million such repositories, an event that woke nobody can wait about an hour.
