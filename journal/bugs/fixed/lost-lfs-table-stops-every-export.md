# After one table of LFS objects was lost, the rescue exported nothing

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** Every ref and object was intact. `kedge export --bucket` downloaded the repository five times, erased it, and said to try again once the server was back.
- **Cause:** The LFS route's refusal had no code, so the export took it for an outage, and never began the rescue, which copes with that loss.
- **Fix:** The refusal has the code `lost_table`, on which an export hands over to the rescue.
- **Test:** `TestExportRescuesLFSObjectsWhoseTableIsLost` in `lab/e2e`.
- **Cost:** None.
