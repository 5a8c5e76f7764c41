# A collection withheld a new upload of a dropped value's LFS object

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](dropped-values-are-not-all-withheld.md). No release had it.
- **Showed:** An agent uploaded a withheld file anew. After a collection its download got 404, and its push was refused.
- **Cause:** Every key of the object was marked.
- **Fix:** A key is spared if it was uploaded after the last value was dropped, or within the retention window. A fork spares all its own uploads.
- **Cost:** None.
- **Test:** `TestUploadOfAWithheldObjectOutlastsACollectionBeforeItsPush` in `maintain`.
