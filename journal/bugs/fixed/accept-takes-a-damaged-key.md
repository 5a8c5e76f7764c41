# `--accept` took a damaged key

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** With `--accept`, a pass took a `keys/data` of the last release with one flipped bit, or a level that had gone down, and deleted either if the source had lost it. No server then started on the copy.
- **Cause:** The flag dropped the comparison with the copy's version, which is the only check of a key with no stamp.
- **Fix:** The comparison is always made, and the flag forgives only a sound version of another descent. Each write seals the data key anew, so a version that shares 16 bytes with the copy's, and is not equal to it, is damaged. Neither key is given up for nothing.
- **Test:** `TestAcceptTakesNoDamage` in `bucketcopy`.
