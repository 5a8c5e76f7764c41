# An empty file in a mirror's cache stopped it for good

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the connectors.
- **Showed:** With an empty `HEAD`, every pass blamed the source. With LFS, `--push` also failed on empty refs or a damaged loose object.
- **Cause:** The cache's check read only packs, and only after some of Git's errors.
- **Fix:** `HEAD` is written at each pass, a cache with packs and no refs begins anew, and the check reads loose objects too.
- **Test:** `TestMirrorOutlastsDamageToAnyFileOfItsCache` in `admin`.
