# Clones were held to a tenth of an idle server's link

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** A run at full size on separate machines.
- **Showed:** 14 depth-1 clones at once took 63 s each, and waited 62.5 s of that for their turns at the link. They got 25 MB/s in all, of 240.
- **Cause:** [The link's limit](../../decisions/flow-control.md) falls while most round trips are 3 ms over their shortest, down to a third of what one window of 25 ms carried. A busy host or a tunnel adds as much at any rate.
  The rule knew that such a delay has another cause, but stayed at its floor. We infer this from the code and a trial, since that run kept no round trips.
- **Fix:** After 32 delayed windows at under half of where it began, there is no limit for 20 s. Through a token bucket of 237 MB/s on a very busy machine, 14 clones got 96 and 116 MB/s before, and 218 and 227 after. In the model it is 33% before, and over 90% after.
- **Left:** Where the delay never goes, a link that is really full is not paced either.
- **Test:** `TestDelayThatNoLimitMendsCostsLittle` in `flow`.
