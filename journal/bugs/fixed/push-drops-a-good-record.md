# A push dropped the only good copy of a damaged record

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the checksums of temporary files, and of what earlier checks suspected](../../reviews/checked-sealed-bytes-again.md).
- **Showed:** In a staged test, the index kept a record whose file the bucket had changed or cut short. After three pushes the file was still damaged, and [`repair` could no longer take it from the index](verify-skips-kept-record.md).
- **Cause:** A committer read only the mark at the end of such a file, and took a short file for an earlier build's.
- **Fix:** The same read now takes the record too. One that does not match its hash counts as gone, so it is written again, with a new mark, and must be seen again. A sound file is never written over by this.
  Damage after a committer has read the file is like that to any other file. Earlier builds still drop the bytes.
- **Test:** `TestPushesNeverTurnHarmlessDamageIntoALoss` in `propose` knows no mechanism.
  `TestPushesMendARecordBeforeTheIndexLetsItGo` in `maintain`.
- **Cost:** The look at a kept record reads all of it, and those have under 64 KiB together. One with no mark takes a second read. If no write mends one, [pushes are soon refused](unmended-record-hangs-pushes.md).
