# A writer sheds a repository's protections by taking its name once it is deleted

2027-01-09. **Open.** Class: security.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A writer who could not push to `main` makes the name anew, with a `main` of their own. A writer with no ref prefixes can also make refs under `refs/replace/`.
- **Cause:** Protections end with their repository, and any writer may create one.
- **Left:** Require `admin` to reuse a protected name while it can be undeleted. Not tried yet.
- **Test:** `TestWriterDoesNotShedProtectionsWithADeletedName` is expected to fail.
