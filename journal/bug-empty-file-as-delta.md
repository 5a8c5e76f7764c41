# The empty file, pushed as a delta, made a repository that nobody could clone

2027-01-05. **Fixed.** Class: lost data.

- **Showed:** An agent pushed the empty file as a delta. Once `main` had an empty file, every clone and export failed.
- **Cause:** Git takes a delta with no result for a corrupt entry. Kedge stored and sent it as it came, if its base was short.
- **Fix:** A push stores it whole. One that is stored already is sent whole, and `gc`, or the next repack of its pack, stores it so. `verify` names it in its progress, and does not fail, since no client meets it. The searches for deltas make none: each wants a delta that is shorter than its object.
- **Test:** `TestEmptyFileIsStoredWhole` in `git/ingest`; `TestStoredEmptyDeltaIsSentAndRepackedWhole` in `git/upload`; `TestVerifyNamesAnEmptyDeltaAndGCMendsIt` in `repo/maintain`.
