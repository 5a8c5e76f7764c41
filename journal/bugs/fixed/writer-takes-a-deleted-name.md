# A writer shed a repository's protections by taking its name once it was deleted

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A writer who could not push to `main` made the name anew, with a `main` of their own. A writer with no ref prefixes could also replace its commits, under `refs/replace/`.
- **Cause:** Protections ended with their repository, and any writer may create one. They covered only the refs that they name.
- **Fix:** While a protected repository can be undeleted, only an administrator may use its name. That needs no format, since no entry that was prepared before a deletion applies after it. Once the window has passed, the name is as free as any.
  An independent tester found that this looked only at the last deleted repository. It now looks at all.
  From format 7, a writer who is bound by a protection of a ref's value cannot write under `refs/replace/`.
- **Cost:** A platform that reuses protected names needs `admin` to do so. One who is to make replacements must be among the `writers` of a protection of `refs/replace/*`.
- **Test:** `TestWriterDoesNotShedProtectionsWithADeletedName`, `TestWriterReplacesNoObjectBesideAProtection`.
