# `kedge clone` failed in another user's folder

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** In a container's volume it said "not in a git directory".
- **Cause:** Its steps let Git find the repository, so `safe.directory` applied.
- **Fix:** Each step names it with `GIT_DIR`, as `git clone` does. A first fix set `GIT_WORK_TREE` too, which an independent check showed to mislead hooks.
- **Test:** `TestTheFolderMayBeAnotherUsers`.
