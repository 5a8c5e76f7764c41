# Below level 7, a purge of an erased name reaches strangers

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to purges.
- **Showed:** A purge with `--forget-deleted` erased its repository. The second run purged the forks of an unrelated earlier one, which lost retained history.
- **Cause:** A tombstone from below level 7 has no lineage, so the name stood for every repository that had had it.
- **Fix:** A fork is kin only if its position leaves no room for another repository before the last deletion. The others are reported if they have the objects. The cost is that each of those needs a purge of its own, and gets no ban until then.
- **Test:** `TestPurgeOfANameThatWasErasedBelowLevel7ChangesNoStranger` in `maintain`.
