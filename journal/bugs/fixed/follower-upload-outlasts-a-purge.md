# A follower could put a secret into the copy after it had carried the purge

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The upload of a busy repository's pack was slow. Meanwhile its secret was purged, and a pass carried that. The pack then landed, and stayed.
- **Cause:** Busy repositories are copied beside the passes, which did not wait for them.
- **Fix:** A pass carries purges only while none of those is being copied.
- **Test:** `TestPurgeWaitsForTheCopyingOfABusyRepository` in `bucketcopy`.
- **Cost:** Busy repositories wait while a purge is carried.
