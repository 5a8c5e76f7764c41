# An LFS upload that was meant for a deleted repository can still be shown to its successor

2027-01-10. **Open.** Class: security.

- **Found by:** The fix of [the plain case](../fixed/successor-reads-a-stale-lfs-upload.md), and an independent check of it.
- **Shows:** Ann's upload outlasts the deletion of its repository, and the name is used again. Bob knows the object's id and size, and pushes a pointer to it. He can read it if:
  - Ann pushes to the new repository before her upload arrives;
  - a push or a landing of Ann's has that pointer, even one that the log then refuses;
  - the store loses a table of LFS objects that no copy has, and `repair` rebuilds it; or
  - the upload came before level 10.
- **Cause:** An upload does not say which repository of the name it is for. In the first case it is, byte for byte, a repair. In the second it is confirmed before the entry is logged.
- **Tried:** That entry has the options. Confirming after the verdict would close the second case, but leaves a moment in which an acknowledged pointer has no object. It was not built.
- **Test:** `TestStaleUploadIsNotShownThoughItsUploaderHasPushedSince`, for the first case.
