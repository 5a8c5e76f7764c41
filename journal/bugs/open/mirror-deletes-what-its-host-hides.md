# A mirror deletes a ref that its host begins to hide from the same credentials

2027-01-09. **Open.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** After `uploadpack.hideRefs` is set on the source, the next pass deletes the branch in Kedge, which keeps it for the retention window. The same goes for a user whose rights are narrowed, for another key that SSH picks by itself, and for other credentials in a new process below format 7.
- **Cause:** The host gives the very answers that it would after a deletion.
- **Fix:** None is known for the first two: a fetch by id succeeds for a deleted commit too, until it is collected. [Other credentials](../fixed/mirror-deletes-hidden-refs.md), and the loss of over half of the refs, are held back.
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide` in `internal/admin`.
