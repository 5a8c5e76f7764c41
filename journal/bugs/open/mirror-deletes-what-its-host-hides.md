# A mirror deletes a ref that its host begins to hide from the same credentials

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** After `transfer.hideRefs` is set on the source, the next pass deletes the branch in Kedge, which keeps it for the retention window. The same goes for a user whose rights are narrowed, for another key that SSH picks by itself, and for other credentials in a new process below format 7.
- **Cause:** The host gives the very answers that it would after a deletion.
- **Fix:** A pass is held back if the source is a folder that still has the ref, or if its `HEAD` still names it. So it is for [other credentials](../fixed/mirror-deletes-hidden-refs.md), and for the loss of over half of the refs.
  Before it deletes, a pass also reads the list that the host gives to a push, which has what `uploadpack.hideRefs` hides. It pushes nothing. Git would erase a stored password that gets a 401, so that request has a copy of it, and none of the user's helpers.
  A file in the work folder has the refs that this list has given away. So `--finish` still holds them once the host is read-only, where it used to delete them and succeed.
- **Left:** A ref that is hidden from pushes too, or whose host refuses that list, or [fails to give it](../fixed/outage-ends-the-look-for-hidden-refs.md). A new work folder does not know what the host showed earlier. [Another user is not noticed](../fixed/mirror-misses-another-cookie.md) in a cookie file that Git saves, or, by reading, in a certificate that is not PEM. With `transfer.hideRefs`, both of Git's services list the same bytes as after a deletion, and a mirror must copy deletions. These were weighed, and not built:
  - A fetch by id succeeds for a deleted commit too, until it is collected.
  - A fetch by id under `allowTipSHA1InWant` shows that some hidden ref has the commit. So does a pull request's ref for each deleted branch.
  - A real push of the name is refused as hidden. But it would bring a deleted ref back.
  - The dumb protocol's `info/refs` hides nothing, but is stale wherever nothing updates it.
  - To hold every deletion for `--force` would stop each mirror of a host that deletes merged branches.
  - To keep each deleted ref under another name would make the two sides differ, and keep a secret that the source had deleted.
- **Test:** `TestMirrorKeepsARefThatIsKnownToBeHidden`, `TestMirrorKeepsARefThatIsHiddenOnlyFromFetches` and `TestLookForHiddenRefsCostsAReaderNothing` in `internal/admin`. `TestHiddenRefStaysHeldAtTheCutOver` was seen to fail without that file. `TestMirrorKeepsARefThatItsHostHasBegunToHide` is expected to fail.
- **Cost:** One more listing in each pass that deletes. A host that refuses it is asked again after ten minutes.
