# A mirror published a private repository whose name a public one had taken

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the mirror.
- **Showed:** Anyone could clone the private branches, or read them with `?at=`, on the new cluster.
- **Cause:** The source was known only by its URL, and its settings were copied whatever was held back.
- **Fix:** The log records the source's id, and another id holds the whole [plan](../../decisions/mirror-plan.md) back. `--force` deletes the copy and makes a new one. Access is taken away before the refs, and given after them.
- **Test:** `TestMirrorDoesNotTakeASuccessorForItsSource`, `TestMirrorTakesAccessAwayFirstAndGivesItLast` in `internal/admin`.
- **Cost:** A name that is used again at the source needs one pass with `--force`.
