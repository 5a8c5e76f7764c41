# A public repository that is deleted during a move is public on the new cluster

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** After the deletion at the source, `kedge mirror '*' --finish` exited with 0, and strangers could read the copy.
- **Cause:** A pass visited only the repositories that the source lists, and the cut-over kept the others as they were.
- **Fix:** A pass makes the copy private once its source is gone, or is another repository. `--finish` fails until the copy is deleted, or is kept by name. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestCopyOfADeletedRepositoryIsNotPublic` and `TestFinishOfManyFailsUntilEachDeletedRepositoryIsDeletedOrKept` in `internal/admin`.
