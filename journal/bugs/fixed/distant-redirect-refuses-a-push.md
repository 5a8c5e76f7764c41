# A server that is far from a fast store can refuse an honest push

2027-01-10. **Fixed.** Class: broken promise. It was never released.

- **Found by:** An independent check. A client deleted a branch and made it again through a near server, and at once pushed to it through one whose reads took 17 ms longer.
- **Showed:** "It has changed, and changed back, since the request began". That was 13 of 25 pushes on a store with no latency, and 3 and 0 of 25 in two runs on the fast one. Nothing changed. With servers that were equally near, none of 1,098 pushes that moved, deleted and made one branch was refused.
- **Cause:** [A moment](../../decisions/redirect-at-once.md) is measured in the redirecting server's own reads. Through other servers, a push can take less. It cannot where a push takes 50 ms, as at the reference latencies.
- **Fix:** The redirect always reads.
- **Test:** `TestSchedulesWithRedirects`, whose servers are at different distances from the store.
