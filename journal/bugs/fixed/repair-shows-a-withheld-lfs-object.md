# A repair showed a withheld LFS object to readers

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `repair-shows-a-withheld-lfs-object.py`.
- **Showed:** The store lost a table of LFS objects, and there was no copy. After `kedge repair`, a reader downloaded an object that had been withheld.
- **Cause:** The marks are only in that table, which was rebuilt from a listing.
- **Fix:** A key with no pointer in the list gets [the first stage of a mark](../../decisions/stages-of-a-withheld-object.md), if the withheld pack points to it, or an ancestor's does. At first a fork [suspected all that it had inherited](deleted-parent-hides-a-forks-lfs-objects.md). The next collection goes on from there.
- **Test:** `TestRebuiltCatalogStillWithholds`, for a repository and for its fork.
- **Cost:** Such a repair searches the packs twice. An upload that was still waiting for its push, and that meets the same rule, must be sent again.
