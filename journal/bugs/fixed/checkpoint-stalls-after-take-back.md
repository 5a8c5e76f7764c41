# After a `take-back`, each purge of a fork stalled and exited 3

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** With servers up, the purge took 20 s on an idle cluster, and said "other changes kept coming first". A push to the parent cured it. Another fix then hid the first case; it still showed if the lost log had only pushes.
- **Cause:** The committer remembered the lost log's head, which had more swaps, and refused the checkpoint by that. Only a failed swap made it read the index, and a refusal makes none.
- **Fix:** A checkpoint whose maker has a later position or checkpoint than the committer makes that read the index first.
- **Test:** `TestCheckpointIsTheFirstChangeAfterATakeBack` in `bucketcopy`.
