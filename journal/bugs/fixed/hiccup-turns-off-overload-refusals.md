# A hiccup of the store turned off a server's refusals for a minute

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The store was held for 1.3 s, and a server was then offered twice its peak. It refused no push at once. They took 20 s at the median, and uploads that had begun were cut off.
- **Cause:** For a minute after any outage, pushes passed the window uncounted, whether or not there was a backlog. A starved server hears late from its store, and so renewed that minute by itself.
- **Fix:** The window counts the pushes that an outage leaves, and is waived only up to twice as many. Silence of the store while many pushes wait for a processor adds nothing to that. The same run then refused 1,576 at once and failed none.
- **Test:** `TestOverloadIsTurnedAwayThoughAnOutageCameBefore` in `flow`.
- **Cost:** A backlog that doubles after its outage is taken for an overload.
