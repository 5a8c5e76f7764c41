# A mirror's pass dropped the landings that waited for a branch that it did not have

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `mirror-drops-waiting-landings.sh`.
- **Showed:** A landing waited for an excepted branch. The next pass deleted its ref under `refs/waits/`, which dropped it.
- **Cause:** The mirror took the servers' refs for the source's.
- **Fix:** `wal.IsServersRef` names them, and a mirror owns none. A server also refuses an older mirror's deletion of one.
- **Cost:** Such refs that an older mirror has copied stay, until someone deletes them after the cut-over.
- **Test:** `TestAMirrorLeavesAnotherBranchsLandingsWaiting` in `admin`.
