# A purge destroyed the clean commits before a secret

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of purges.
- **Showed:** A branch of five clean commits and one with a secret was deleted. The purge of the secret took all six, seconds into their window.
- **Cause:** Collection left out each old value that reached a ban, and kept nothing in its place.
- **Fix:** While such a value is retained, every object that reaches no ban is a root. Marking only its clean parents would last for one collection: the value is then gone, and nothing leads to them.
- **Test:** `TestPurgeKeepsForTheWindowAllThatReachesNoBan`, `TestCollectionSaysThatAPurgeHoldsItBack` in `maintain`.
- **Cost:** For up to a window after a purge, that repository's collections free nothing, and `gc` says so. A purge traces every object of the packs that it rewrites.
