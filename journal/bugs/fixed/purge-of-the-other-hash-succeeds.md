# A purge of an id with the other hash said "Purged"

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check of SHA-256 repositories.
- **Showed:** Given an LFS object's id for a SHA-1 repository, `kedge repo purge` warned that it was not stored, said "Purged" and exited with status 0. The object stayed. The last release refused those 64 digits.
- **Cause:** The API took ids of either length, since a name's deleted repositories may have the other hash.
- **Fix:** A purge is refused, before it logs anything, if no repository that it would search has the hash of any of its ids. An import or a mirror takes that refusal to mean that there is nothing to purge.
- **Test:** `TestPurgeRefusesIDsOfTheOtherHash`.
- **Left:** [Two cases, since fixed.](purge-leaves-the-object-of-an-odd-pointer.md)
