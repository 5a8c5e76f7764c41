# A landing on a branch whose name is not UTF-8 could not be named

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Every answer spoiled the name of its ref, so it could be neither followed nor cancelled.
- **Cause:** The ref's name had the branch's bytes, and a wait had no exact fields.
- **Fix:** The ref now has a name in UTF-8, which every client can give back. A wait has `source_base64` and `target_base64`.
- **Cost:** None.
- **Test:** `TestALandingOnABranchThatIsNotInUTF8CanBeNamed` in `api`.
