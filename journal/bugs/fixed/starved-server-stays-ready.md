# A server that was far behind the log stayed in its balancer

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [A rolling restart of 380 servers](../../measurements/the-tail-at-full-size.md#the-targets).
- **Showed:** One machine lost 58% of its processors. Its servers fell 30 s behind the log, had most of the requests over 2 s, and passed `/readyz`.
- **Cause:** Readiness looked at the store, the disk and the memory, and at no replica.
- **Fix:** A server whose lag on a busy log has been over 5 s for a second asks five peers whether they keep up. If most do, it fails `/readyz` until its lag has been less for 5 s.
  The lag alone would not do: a slow store, an overload or one tenant's repository would take every server out. A peer says yes only if it is behind no log itself, so some always stay.
- **On processes:** One of four was paused for 16 s, and its reads of records then hung. It failed `/readyz` from 6 s after it woke until after the fault, but for one look. The peer that we asked stayed ready.
- **Left:** At 200 pushes a second, a server with a fiftieth of its time kept up with the log. It refused many requests as too busy, and **stayed ready.** That looks like an overload, and no server compares that with its peers'.
- **Cost:** Five calls a second while a server is behind. One that gets no requests stops following after 10 s, and is then tried again.
- **Test:** `TestServerIsLeftBehindOnlyIfMostOthersKeepUp` in `replica`.
