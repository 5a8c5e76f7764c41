# Ceph loses an object whose upload is aborted as it completes

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** [The project's own check on Ceph](../../measurements/ceph.md#aborts).
- **Showed:** Ceph confirms the completion, and keeps an object whose parts are gone. The sweep and the copier aborted any upload of over a day, though its writer might be completing it.
- **Cause:** Nothing bound the writer to that day.
- **Fix:** A writer relies on no upload that has lasted three days, and begins another. It checks before the completion and after its answer, so a pause at any point is covered.
  The sweep and the copier abort an upload only after seven days. A repository's own sweep still aborts at once one whose key its log can never name.

  **Still open:** a lifecycle rule that aborts uploads of three days or less, or a clock that is wrong by over four days. An abort has no condition. Reading the object back would prove nothing, since the abort may land after that.
  To abort only what the log rules out would need no clock, but would keep for ever the parts of each LFS object whose server died.
- **Test:** `TestUploadOfAnyAgeOutlastsASweep` in `retry`, on a model of that race. `TestUploadOutlastsASweepWhoseClockHasJumpedByDays` is expected to fail.
- **Cost:** The parts of a dead writer's upload can stay for six days longer. No file can be uploaded that takes over three days.
