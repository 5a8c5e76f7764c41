# A mirror that kept following never withheld what its source had dropped

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `busy-mirror-serves-dropped-values-for-good.sh`.
- **Showed:** Forty windows after the source had deleted a branch, a `read` token still fetched its secret by id. A plain repository with the same pushes had long stopped giving it out.
- **Cause:** Only a whole collection withheld anything, and the sweep passes over a busy repository. A routine collection took the dropped values for roots.
- **Fix:** A routine collection withholds them first, and their LFS objects afterwards, in a fork too. In the script that took 82 s, with a window of 5 s. [Two more causes](steady-mirror-is-never-collected.md) were found later.
- **Test:** `TestRoutineCollectionWithholdsWhatAMirrorHasDropped` in `maintain`.
- **Cost:** While a repository has dropped values, each routine collection marks three times, not once. That is about twice in a window. It was not timed.
