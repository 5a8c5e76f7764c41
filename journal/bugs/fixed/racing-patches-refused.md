# Patches that raced for one file got a false conflict

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the core.
- **Showed:** Six patches to lines far apart, which apply in any order, were sent together. Five got 409.
- **Cause:** The receiver turned the patch into whole files, and the stacker refused any change to their paths.
- **Fix:** The patch travels with them, and the stacker applies it again if a path has changed.
- **Cost:** A landed patch is sent to its stacker twice over. An older server refuses to stack it, so during an upgrade its receiver may.
- **Test:** `TestPatchesThatRaceForAFileAllLand`.
