# A slow reader could keep a secret from being purged

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the fixes to objects, fetches and running answers](../../reviews/checked-objects.md).
- **Showed:** While one client trickled a clone, no `gc` removed anything that had been retained when it began, or was pushed later.
- **Cause:** [The marks of running answers](slow-clone-collected.md) hold collection back for as long as an answer lasts.
- **Fix:** A clone cannot both end whole and lose its objects, so the administrator chooses: `kedge repo gc --break-clones` ignores the marks. A `gc` that is held back names that flag. Collections for which nobody asked still wait.
- **Test:** `TestCollectionCanBeToldNotToWaitForAReader` in `repo/maintain`.
- **Cost:** A new flag, and `break_clones` in the API.
