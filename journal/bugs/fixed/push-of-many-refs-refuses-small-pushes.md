# A push of many refs had the small pushes beside it refused

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `push-of-many-refs-refuses-small-pushes.py`.
- **Showed:** Beside 250 pushes a second, an administrator pushed 2 million refs, 200,000 at a time. With `--memory 1GiB`, 3 to 11% of the pushes of one ref got 503, with no overload. No release had this: it came with [the fix of another bug](overload-cuts-off-logged-pushes.md).
- **Cause:** The refs that await a checkpoint lowered the repository's credit, and one such push took them past the bound. But the credit binds only requests of up to 1 MiB, so it refused the small pushes and never the large one.
- **Fix:** The refs from a push of 8,192 or more no longer lower that credit. They still ask for a checkpoint, and hold back and refuse further pushes of over 8 refs. In one run of each build, 131 of 5,000 were refused before, and none after.
- **Test:** `TestBulkPushesAreRefusedAndLeaveSmallOnesTheirCredit` in `replica`.
- **Cost:** Small pushes can add their sixteenth of `--memory` to what bulk pushes hold before their credit falls.
