# Any writer could stop a branch's landings with one ref

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `a-ref-blocks-waiting-landings.sh`.
- **Showed:** After a push of `refs/waits` or `refs/waits/main`, no landing by Git could wait. After one of `refs/queue/main`, made while the queue was off, a change waited for ever.
- **Cause:** Only `refs/queue` was reserved, and only while a queue was set.
- **Fix:** A receiver refuses to make or move any ref in either folder, whatever the settings. That depends on the name alone, so it needs no new format. Deleting one is still allowed, since an earlier release may have left it.
- **Cost:** `git push --mirror` from a clone that has such refs is refused.
- **Test:** `TestNoClientWritesTheServersRefs` in `admin`.
