# When part of the store is full, no push is refused

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With writes failing only under `data/`, or only under `index/`, each push waited 12 s and ended unknown, for as long as that lasted. `/readyz` passed. This fits [the run with 532,074 unknown outcomes](overload-slows-the-committer.md).
  [On separate machines](../../measurements/the-tail-at-full-size.md#at-the-limits), when one of two stores of data died of a full disk, no push was refused in 18 s, and 18,157 ended unknown.
- **Cause:** `Writable.Check` writes one fixed key, under neither prefix. That succeeds, and clears the doubt that the last push raised.
- **Left:** Not reached. The doubt should be settled by the writes that really failed.
- **Test:** `TestChangesAreRefusedOncePartOfTheStoreIsFull` in `server` is expected to fail.
