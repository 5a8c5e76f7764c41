# A mirror deletes a ref that its host begins to hide from the same credentials

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** After `transfer.hideRefs` is set on the source, the next pass deletes the branch in Kedge, which keeps it for the retention window. The same goes for a user whose rights are narrowed, for another key that SSH picks by itself, and for other credentials in a new process below format 7.
- **Cause:** The host gives the very answers that it would after a deletion.
- **Fix:** The ref still goes, but the entry that deletes it keeps its value until an administrator forgets that. `--finish` lists such values. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide`, `TestMirrorOfARandomHistoryLosesNoValue` and `TestOnlyAnAdministratorListsWhatWasDropped` in `internal/admin`.
