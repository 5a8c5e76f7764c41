# The readers of one pack waited out an outage one after another

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check, with `readers-of-one-pack-wait-out-an-outage-in-turn.py`.
- **Showed:** With `data/` away, four clones that needed one unopened pack failed after 18, 27, 36 and 46 s. After a `gc`, 86 of 186 requests of all kinds had no answer in 35 s. Forks of a fork took 18 s with `pins/` away.
- **Cause:** One request at a time reads a pack's tail. The wait for that turn had no limit, and each waiter then made its own attempt of 9 s. A pin's readers likewise waited for one read, and then shared the next.
- **Fix:** Both now wait in a `bucket.Line`, where the holder's failure is everyone's. The wait for a tail also ends with the request's budget. The clones all fail after 9 s, and none of the 186 requests takes over 16.
- **Cost:** A request that comes just before the holder gives up fails with it, though the store may be about to return.
- **Test:** `TestReadersOfOnePackFailTogether` in `server`, and `TestSharedReadsFailTogether` in `fork`.
