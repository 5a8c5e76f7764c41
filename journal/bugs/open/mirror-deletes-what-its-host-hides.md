# A mirror deletes a ref that its host begins to hide from the same credentials

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** After `uploadpack.hideRefs` is set on the source, the next pass deletes the branch in Kedge, which keeps it for the retention window. The same goes for a user whose rights are narrowed, for another key that SSH picks by itself, and for other credentials in a new process below format 7.
- **Cause:** The host gives the very answers that it would after a deletion.
- **Fix:** A pass is held back if the source is a folder that still has the ref, or if its `HEAD` still names it. So it is for [other credentials](../fixed/mirror-deletes-hidden-refs.md), and for the loss of over half of the refs.
- **Left:** Any other ref over a network. With `transfer.hideRefs`, both of Git's services list the same bytes as after a deletion, and a mirror must copy deletions. These were weighed, and not built:
  - A fetch by id succeeds for a deleted commit too, until it is collected.
  - A dry run of a push would show a ref that only `uploadpack.hideRefs` hides. But it needs the right to write, and Git erases stored credentials that get a 401.
  - To keep each deleted ref under another name would make the two sides differ, and keep a secret that the source had deleted.
- **Test:** `TestMirrorKeepsARefThatIsKnownToBeHidden` in `internal/admin`. `TestMirrorKeepsARefThatItsHostHasBegunToHide` is expected to fail.
