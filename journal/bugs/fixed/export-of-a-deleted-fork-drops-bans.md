# The export of a deleted fork dropped its inherited bans

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The import of such an export accepted the purged object.
- **Cause:** An export asked only for the name's bans, and a deletion moves inherited ones to the deleted repository.
- **Fix:** `GET ~/name` has those as `banned_in_deleted`. An export and a rescue take both.
- **Test:** `TestDeletedForkTellsItsInheritedBans` in `bucketcopy`.
