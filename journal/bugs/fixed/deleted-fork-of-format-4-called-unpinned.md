# `verify` calls a deleted fork of format 4 damaged

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** `TestRandomHistoriesOfRealServersWithPurges`, begun on the programs of formats 4 and 5.
- **Showed:** "It has lost its pin", in each of the first three histories that got so far. Its files were safe.
- **Cause:** Its hold ends once a later repository of its name has pins on the same files, and a pin keeps all that its member's name uses. `verify` looked only for the deleted repository's own.
- **Fix:** For one that has none, it also finds the memberships of its name.
- **Test:** `TestDeletedForkOfFormat4IsSoundOnThePinsOfItsSuccessor` in `maintain`.
