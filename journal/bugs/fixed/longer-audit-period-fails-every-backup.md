# A longer audit period failed every pass of the backup

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [that fix](copy-deletes-a-lost-audit-file.md), with `longer-audit-period-fails-every-backup.sh`. It was never released.
- **Showed:** The period was raised while the copy still had files that a sweep had rightly deleted. Every pass then said that the source had lost them, and `repair` brought them back.
- **Cause:** A missing file was judged by the present period.
- **Fix:** A sweep first notes the age of the newest file that it deletes. A missing file that is no newer was swept.
- **Test:** `TestLongerAuditPeriodFailsNoBackup`.
- **Cost:** A read and a write for each page of files that a sweep deletes. If a longer period stops a sweep half way, the copy does not notice the loss of a file that was due in it; `verify` does.
