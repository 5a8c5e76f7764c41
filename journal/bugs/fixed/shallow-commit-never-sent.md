# A clone that was cut by date or by a ref could not be deepened

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** After `git clone --shallow-since` or `--shallow-exclude` of a history with merges, `git fetch --unshallow` died with "error in object: unshallow".
  So did a `--depth` or a `--deepen` that went far enough. An independent check found it with random fetches. Stock Git's server has the same fault.
- **Cause:** A merge with one parent that is left out becomes shallow, so none of its parents is sent. The boundary was still traced behind its other parent.
  The client recorded a shallow commit that it was never sent, and died when a later fetch opened that.
- **Fix:** The boundary is not traced behind a shallow commit. A new clone gets the same objects.
- **Test:** `TestCloneThatIsCutAtAMergeCanBeDeepened` in `git/upload`. The comparisons with stock Git wanted its shallow file, with such commits.
  They now want exactly those of its lines that name a commit which its client has.
- **Cost:** History that a client has only through other refs, behind such a merge, is left as it is. Stock Git would cut or deepen that too.
  A clone that was made before still has the false line. `git prune` removes it.
