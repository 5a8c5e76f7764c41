# A fork gave a name an object that it had banned

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of purges.
- **Showed:** A purged repository was deleted, and made again as a fork of one that still stored the object. It served it.
- **Cause:** Only pushed packs were checked against bans.
- **Fix:** A fork, or an undelete from another name, is refused with 422 if the packs that it would share have one.
- **Test:** `TestNameThatBansAnObjectIsGivenNoRepositoryWithIt` in `maintain`.
- **Cost:** A fork into a name with bans opens its parent's packs.
