# A gc could make a file impossible to collect or purge

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `gc-makes-a-file-unpurgeable.sh`. It came with 70026527, and was never released.
- **Showed:** 50 branches each had a like image of 30 MB, which compressed well. A `gc` made 49 of them deltas on one, whose branch was then deleted. Every later `gc` and purge on a server failed as too costly, and the file was still served.
- **Cause:** The deltas were [made](../../decisions/lost-bases.md) on a budget for the whole files, and had to be made again on one for the slimmed pack. A small collection also went from a costly search straight to keeping the bases.
- **Fix:** Before it keeps any base, a collection copies, and rests each delta that loses its base on its kin. That copy may do 16 times the whole sizes of the deltas in work. So may that of the withheld objects. What they write is bounded as before.
- **Test:** `TestCollectionAndPurgeUndoWhatSlimmingHasDone` in `maintain`.
- **Cost:** Such a collection takes time in proportion to the whole sizes of its files, also where a client has pushed them as deltas.
