# What a mirror's source had removed stayed readable for good

2027-01-10. **Fixed.** Class: security.

- **Found by:** The manual, which admitted it. Format 8 collected such values after a day.
- **Showed:** A secret was force-pushed away at the source. Any reader of the mirror who knew its id could fetch it for ever.
- **Cause:** A dropped value was a root of every collection, so its objects stayed among those that everyone is served.
- **Fix:** From level 10 [a collection withholds them](../../decisions/withheld-pack.md).
- **Cost:** That entry has it.
- **Test:** `TestOnlyAnAdministratorReadsWhatWasDroppedAfterTheWindow` and `TestWithheldValuesOutlastAnUndeleteAndACopyButNoPurge` in `admin`, and `TestAWithheldPackIsKeptOutsideTheList` in `wal`.
