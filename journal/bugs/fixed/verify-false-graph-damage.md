# `verify` could call a right commit graph damaged

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** By reading, and then in a test: a layer that lists fewer changes, or has other deltas, than this build would make was reported
  as damage.
- **Cause:** The layer was made again and compared byte for byte. Its bytes depend on the build's limits and compressor, and on what was
  cached.
- **Fix:** If the bytes differ, each commit, list of changes and delta is checked against the stored objects.
- **Test:** `TestCheckJudgesAGraphByWhatItSays` in `graph`.
