# The feed, newest first, left out expired events without a word

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** `events?order=desc&after=2` answered 200 with `"more": false`, though the oldest position was 36. In the other order it answered `expired`.
- **Cause:** A walk backwards ended at the oldest event, wherever it had been asked to end.
- **Fix:** An `after` that has expired gets 410 in either order. Without `after` the feed still goes back as far as is retained.
- **Test:** `TestFeedIsPagedAndExpires` in `internal/server/api`.
