# When part of the store is full, no push is refused

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With writes failing only under `data/`, or only under `index/`, each push waited 12 s and ended unknown, for as long as that lasted. `/readyz` passed. This fits [the run with 532,074 unknown outcomes](../open/overload-slows-the-committer.md).
  [On separate machines](../../measurements/the-tail-at-full-size.md#at-the-limits), when one of two stores of data died of a full disk, no push was refused in 18 s, and 18,157 ended unknown.
- **Cause:** `Writable.Check` writes one fixed key, under neither prefix. That succeeds, and clears the doubt that the last push raised.
- **Fix:** A change that gets no verdict raises two doubts, and a trial settles each before another change is submitted.
  That of its repository needs a write and a read under the repository's data, a swap beside its index, and the record that the index still carries, which no swap can pass. So one repository's failure refuses only that one.
  That of all others is tried with the keys of the next of them to change, and with 32 more, to meet each shard. A key that fails there is part of every later trial, until it is written. [That trial was later replaced.](one-tenants-keys-refuse-others.md)
  The swap has a condition that cannot hold, so nothing is left under `index/`. The other keys are under `stopped/`, which the sweeps of every release delete.
- **Measured:** Three servers took 40 commits a second to 40 repositories, and one of three stores of data held its writes, or refused them, for 33 s. In the first 12 s, 404 and 385 ended unknown. In the next 3 s, 17 and 9 did, since each server must first have one of its own fail. After that none did.
  No request took over 12.1 s. Reads and `/readyz` never failed, and every commit that began after the fault succeeded.
- **Weighed:** An entry that does nothing would be the truest trial, but takes a position, and begins a log for a free name. An empty swap would make every doubting server the committer's rival.
  Raising the doubt after 3 s would leave fewer outcomes unknown, but 400 servers would then send a store that is only slow some 4,800 writes a second.
- **Cost:** Nothing until a change has failed. Then 38 small calls on that server, and 5 for each repository in doubt. A change that was waiting when a trial passed raises no new doubt, so an overload costs that once in 12 s.
  While one shard fails, all changes are refused, though some would have missed it.
- **Limits:** A store that judges a swap's condition before it holds the write, and holds only `index/`, passes the trial. None is known. One shard of 16 is missed once in eight trials, and the next unknown outcome brings another.
- **Test:** `TestChangesAreRefusedOncePartOfTheStoreIsFull` and `TestRepositoryWhoseKeysFailIsRefusedAlone` in `server`.
