# One flipped bit in one pack's index made a rescue export nothing

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** `kedge export --bucket` listed every branch as left out, though only a side branch's pack was damaged.
- **Cause:** Every lookup that passed that index failed, and any failure meant "not whole".
- **Fix:** A rescue opens packs with `pack.Salvage`, whose lookups fall back on the sound rows.
- **Test:** `TestRescueLosesOnlyWhatADamagedPackHeld`, which damages every seventh byte in turn.
