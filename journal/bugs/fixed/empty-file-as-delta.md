# The empty file, pushed as a delta, made a repository that nobody could clone

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** An agent pushed the empty file as a delta. Once `main` had an empty file, every clone and export failed.
- **Cause:** Git takes a delta with no result for a corrupt entry. Kedge stored and sent it as it came, if its base was short.
- **Fix:** A push stores it whole. One that is stored already is sent whole, and `gc`, or the next repack of its pack, stores it so. The searches for deltas make none: each wants a delta that is shorter than its object.
  `verify` names the pack in its progress, with the command that mends it, and exits 0. That is right, since a failure says that data is lost or cannot be served,
  and sends an operator to the backup. Here nothing is lost: clones, fetches and exports all get the file whole, and `repair` would have nothing to put back.
- **Test:** `TestEmptyFileIsStoredWhole` in `git/ingest`; `TestStoredEmptyDeltaIsSentAndRepackedWhole` in `git/upload`; `TestVerifyNamesAnEmptyDeltaAndGCMendsIt` in `repo/maintain`.
