# A fork that was put back, deleted and undeleted was called damaged

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [A review](../../reviews/one-way-to-commit.md).
- **Showed:** Once its parent was erased, `verify` reported lost files, though it had copies of all. The refused pushes of that review did not show again.
- **Cause:** Its log also kept the deleted fork, which had no pin.
- **Fix:** In format 7, an undelete under the same name that has to copy files replaces the deleted repository.
- **Test:** `TestUndeletedForkThatHadLostItsPinOutlivesItsParent` in `maintain`.
- **Cost:** That deletion cannot be undone a second time.
