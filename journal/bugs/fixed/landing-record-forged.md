# A writer could have another's change called landed

2027-01-09. **Fixed.** Class: wrong answer. It was never released.

- **Found by:** An independent check.
- **Showed:** A writer merged another's commit with `--strategy=ours`, and squashed that onto a branch of his own, with the tree, author and message of one of `main`'s commits. The squash had that commit's id. The other's landing on `main` then said "already landed", and changed nothing.
- **Cause:** A squash stood for all its source's commits on every branch, though only the last one's changes are sure to be in it.
- **Fix:** For the earlier commits it counts only on the branch that it was made on. Whoever may land there could as well land a commit and its revert.
- **Cost:** On a branch that got the squash by a merge, an earlier commit of its source is merged like any other.
- **Test:** `TestSquashOnAnotherBranchDoesNotSpeakForWhatItsSourceUndid`.
