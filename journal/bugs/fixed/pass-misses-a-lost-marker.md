# A pass did not report the source's loss of an empty key

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** The work on [the copier's audit](pass-misses-a-loss-that-it-has-copied.md).
- **Showed:** The source lost a key under `forks/`, `expiring/`, `hooks/`, `revoked/` or `erased/`, and passes succeeded. After `--keep`, the copy also dropped an `erased/` key, and the listing of an erased fork through which a purge finds that one's forks.
- **Cause:** The audit covered only files, pins and memberships. Pruning asked only the listed name's own log.
- **Fix:** The audit lists those prefixes too. If the source has no key of the same meaning, and one of its logs needs it, the pass fails. `take-back` runs the same search, and writes what it finds. Pruning spares both kinds. The audit also covers the pins of a deleted fork, as `verify` does. A hold of format 4 is in its owner's log too, so its key is not needed.
- **Cost:** Five more listings of each bucket in a pass.
- **Test:** `TestPassReportsTheLossOfAnEmptyKey` in `bucketcopy`.
