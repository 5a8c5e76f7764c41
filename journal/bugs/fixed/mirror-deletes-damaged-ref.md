# A mirror deleted a ref whose file on the source was empty

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** Git listed it with an id of zeros, and `--finish` deleted the last record of its value.
- **Cause:** Zeros also meant "absent".
- **Fix:** Such a ref holds the [plan](../../decisions/mirror-plan.md) back. So do a complaint of Git's about a ref, and a default branch that has gone with no successor. An unreadable folder of refs is an error.
- **Test:** `TestMirrorHoldsBackAllOfAPlanThatLooksLikeAnAccident` in `internal/admin`.
- **Cost:** One damaged ref stops the mirror until it is mended, deleted or excepted.
