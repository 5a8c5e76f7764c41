# The sweep deleted keys that Kedge had not written

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** In a bucket that held other things, `data/invoices/2026/01/all.csv` went, and so did the pushes of a second cluster with the
  prefix `data`.
- **Cause:** Any `data/X/Y/NUMBER/...` was taken for a file of a repository whose first push had failed. Old keys under `announce/`, markers
  under `hooks/` and unfinished uploads were as loosely matched.
- **Fix:** Whatever deletes from a listing takes only names of the exact form that Kedge makes: `wal.IsDataKey`, `IsMarkerKey` and
  `IsHookKey`. Other keys no longer make the sweep create an index, either.
- **Test:** `TestSweepsLeaveWhatKedgeCouldNotHaveNamed` in `internal/repo/maintain`.
- **Cost:** A build does not sweep a kind of file that only a later build knows.
