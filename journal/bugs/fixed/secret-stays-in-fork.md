# `kedge repo gc` left a secret in a fork that had inherited it

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** A fork forced a commit away, waited out the window and was collected. Any reader could still fetch the commit.
- **Cause:** A collection left a borrowed pack shared if most of it was live, and then took it for clean.
- **Fix:** A collection that someone asked for looks at every borrowed pack, and rewrites from the first that has any garbage.
- **Test:** `TestRequestedCollectionOfAForkRemovesWhatItInherited` in `internal/repo/maintain`.
- **Cost:** A requested `gc` of a fork marks all that it borrows, and may give it a whole copy of its own.
