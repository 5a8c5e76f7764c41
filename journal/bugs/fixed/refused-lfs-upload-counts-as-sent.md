# `mirror --push` counted an LFS upload that got 422 as sent

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fixes to mirrors and landings, on 15de523e.
- **Showed:** The pass exited with 0, and the other host had the ref without its object. A host's 404 with a JSON message stopped every ref. 61fd4104 does both.
- **Cause:** Git LFS only warns of a 422, and prints the host's message in place of a 404.
- **Fix:** Its trace is read after a success too. Such a 404 to a batch counts as a 405 does, and to a download as a missing object. Any other failure of an upload, such as 403 or 507, [still fails the pass](forbidden-lfs-upload-stops-a-mirror.md).
- **Test:** `TestLFSRefusalInAHostsOwnWordsHoldsBackNoOtherRef`. It fails without the fix.
