# A fork goes on serving what its parent's mirror has dropped, until someone runs gc

2027-01-10. **Open.** Class: security.

- **Found by:** An independent check, with `fork-of-a-large-mirror-never-withholds.sh`.
- **Showed:** A dropped commit shares a pack with 2 MB of live data, and a fork borrows that pack. The sweep collects the fork once. It still serves the commit and its LFS object to a reader who knows their ids.
- **Cause:** An automatic collection leaves a borrowed pack that is mostly live. An LFS object is hidden only once no listed pack has its pointer.
- **Considered, and not built:** To copy such a pack would give every fork of a mirrored monorepo its own, unasked. To hide the object while its pointer is stored would let a push bring the pointer back unchecked, since stored objects are not looked at.
- **Test:** `TestSweepWithholdsInAForkWhoseBorrowedPackIsMostlyLive` in `maintain` is expected to fail.
