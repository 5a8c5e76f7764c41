# `kedge repair` of a fork wrote back stale or garbled bytes of another fork's pack

2027-01-05. **Fixed.** Class: lost data. It is what [an earlier fix](repair-spoils-a-shared-record.md) left.

- **Found by:** An independent check that read the code.
- **Showed:** Two forks used different packs in one record. One's repair read a wrong byte of the other's pack, and stored it. Or both were repaired at once, and the later write undid the earlier.
  Each repair said success, and the other fork then failed `verify`.
- **Cause:** The repair read the record once, replaced its own packs, and wrote all of it back. Nothing checked the other bytes, or that the record was still the one that it had read.
- **Fix:** Two reads must agree, and the write is a swap of the version that was read. If either fails it begins again, up to 12 times, a second apart.
- **Test:** `TestRepairOfAForkWritesNoStaleOrGarbledBytesOfAnother` in `internal/repo/maintain`.
- **Cost:** One more read of each record that is mended in part, and no listing. A repair by an earlier build still writes without a swap.
