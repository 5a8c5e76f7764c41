# Damage to a snapshot pack's temporary file broke the clones under way

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that added that file](shallow-clone-without-room.md). No release had the bug.
- **Showed:** With `--cache-limit 20MiB`, the server's files were cut short or overwritten during a depth-1 clone. The answer broke off, 8 times of 8. No wrong pack was completed.
- **Cause:** Once the packer has begun to send from a snapshot pack, it has no other way to finish. It asks for a repair, which a file in the cache had, and the temporary one did not.
- **Fix:** The damaged parts are read again and written in place, as in the cache.
- **Test:** `TestDamagedSnapshotPackAndFilters` in `e2e`. The temporary file [has since gone](../../decisions/snapshot-layers.md).
