# `--finish` left LFS objects behind on a source that had been made read-only

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** For the cut-over, a proxy answered 405 to every POST but a fetch. The mirror finished with status 3, and said that the source lacked an object that it had.
- **Cause:** [An earlier fix](mirror-fails-on-a-host-without-lfs.md), never released alone, took 405 and 501 for a host with no LFS server.
- **Fix:** From a source, those answers count as a refusal of each object that is not said to be kept elsewhere. Its refs wait, the answer is named, and a cut-over fails.
- **Test:** `TestSourceThatRefusesLFSRequestsMayHaveTheObjects` in `internal/admin`.
- **Cost:** If such a host really has no LFS server, its pointers need a `.lfsconfig` or `external_lfs`.
