# Pushes to many repositories are refused when the store is only slow

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The journal admitted it.
- **Showed:** 1,351 of 3 million creations got 503. Under a fake clock, at 800 ms a call and 250 pushes a second, over 60% were refused.
- **Cause:** [The store's credit](../../decisions/store-credit.md) tells a slow store from a full one only up to 600 ms for a get, and 2.5 s for a swap, and needs a second or two to notice.
- **Tried:** At 800 ms a call, a slow store and a full one look alike until the load changes. So the credit was cut to nothing whenever gets were over the bound, to let the line run short, and the bound then followed a call that had few before it.
  Under the fake clock a full store then did 93% of its capacity, where 95% is required. And a store that had turned slow still had 70% refused, since the credit returned before the line was short. Among many servers, a short line would not show that the store is idle either. It was taken back.
- **Left:** That entry has the rules that were tried. The more patient ones left outcomes unknown on a store that was really full.
- **Test:** `TestStoreWithVerySlowReadsCostsNoCredit` in `bucket` is expected to fail.
