# Ceph loses an object whose upload is aborted as it completes

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** [The project's own check on Ceph](../../measurements/ceph.md#aborts).
- **Showed:** Ceph confirms the completion, and keeps an object whose parts are gone. The sweep and the copier aborted any upload of over a day, and later of over seven, though its writer might be completing it.
- **Cause:** They judged an upload by a wall clock. A lifecycle rule of the store could do the same, and nothing read those.
- **Fix:** [Kedge aborts no upload for its age,](../../decisions/no-abort-by-a-clock.md) but only one whose key its log can never name. The probe refuses a lifecycle rule that aborts uploads of under seven days, and a writer relies on none that has lasted three.
- **Test:** `TestSweepAbortsNoUploadForItsAge`, `TestUploadOfAnyAgeOutlastsEveryLifecycleRuleThatIsAccepted`, `TestProbeRefusesTheLifecycleRulesThatLoseData`.
- **Cost:** Without a lifecycle rule, the parts of a dead writer's LFS object stay, as do a killed copier's. No file can be uploaded that takes over three days.
