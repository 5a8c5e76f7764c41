# After one 503, a follower deleted hidden refs for ten minutes

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** The list for a push failed once. Soon the healthy host hid a branch from fetches, and the follower deleted it without asking.
- **Cause:** Any failure was taken for a refusal.
- **Fix:** After a 5xx, 408, 429 or failed connection, the pass asks twice more. If those fail too, or the host is silent, the next deletion asks again. Only failures in a row bring a pause, which doubles up to ten minutes.
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
- **Cost:** Such a pass waits 1.5 s. It then [still deletes](mirror-deletes-what-its-host-hides.md), since a read-only host may answer 503 for good.
