# A copy kept a purged secret in what a killed copier was writing

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A copier was killed as it wrote a pack to a folder. After a purge and a pass, a temporary file still had the secret. In a store, an unfinished upload stayed.
- **Cause:** Those were removed only by age: after an hour, or seven days.
- **Fix:** A pass that carries a purge removes the temporary files from before its copier began, and aborts such uploads of the files that the source has swept.
- **Test:** `TestPurgeTakesWhatAKilledCopierWasWriting` in `bucketcopy`.
