# A mirror suspended an owner that had finished moving

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [that fix](mirror-lifts-a-suspension.md), with `follower-suspends-an-owner-that-has-moved.sh`. It was never released.
- **Showed:** After an owner's cut-over, the operator suspended it at the old cluster, in order to delete it there. A mirror of all repositories then suspended it at the new one, and undid each resume.
- **Cause:** A suspension was carried for every owner that the source listed.
- **Fix:** It is carried only while one of the owner's repositories has yet to finish moving. One whose copy was deleted counts as moving if `--force` copies it again: the first fix missed that, as `second-move-carries-no-suspension.sh` showed.
- **Test:** `TestMirrorCarriesNoSuspensionOfAnOwnerThatHasMoved`.
- **Cost:** While such an owner is listed at the source, each pass lists its repositories once more.
