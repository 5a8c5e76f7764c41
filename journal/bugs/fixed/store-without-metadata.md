# A store that kept no metadata was accepted, and had no guard against late writes

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** [An independent check](../../reviews/one-way-to-commit.md).
- **Showed:** With rollbacks only to earlier states, a log lacked a file in 1 of 1,500 random stories.
- **Cause:** Only its [tag](write-that-lands-twice.md) tells a late attempt at a write from the one that was confirmed, and tags are metadata. A folder kept none either.
- **Fix:** The probe and `kedge bucket check` refuse a store that drops or alters the tag. In a folder, the tag is the file's time in nanoseconds.
- **Tests at the time:** `TestTagThatTheStoreAltersCountsAsNone` in `bucket`, and `TestEachWriteHasATagOfItsOwn` in `folder`. `TestLogOutlastsRestoresAndLateAttempts` in `commit` has such stories, with tags.
- **Test:** `TestTagThatTheStoreAltersCountsAsNone`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** No server starts on such a store, and no copy is made to one. The probe makes three more requests.
