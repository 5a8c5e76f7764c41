# Many refused refs kept a mirror from copying others

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** Of 80 good branches between 80 bad ones, 49 were never copied.
- **Cause:** Each pass spent its 64 refusals on the same first refs.
- **Fix:** Only refusals in a row count, and the search begins in a random half.
- **Test:** `TestManyRefusedRefsHoldUpNoOther` in `internal/admin`.
