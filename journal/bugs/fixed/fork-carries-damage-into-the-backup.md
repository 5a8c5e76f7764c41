# A fork carried a damaged record into the backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** One bit flipped in a record, outside the pack that a fork borrowed. It was copied for the fork, and then trusted for the parent, whose backup stayed unreadable after the source's repair.
- **Cause:** The copier checked one repository's links, and took any key that the copy had for sound.
- **Fix:** Each link into a record is checked against the copy's bytes, and a part that fails is copied again.
- **Test:** `TestForkCarriesNoDamageToItsParent`.
- **Cost:** A pass reads the copy's records of a changed repository, where it read one byte of each.
