# An undelete gives a name an object that it bans

2027-01-09. **Fixed.** Class: security.

- **Found by:** A comparison of the random test with what a ban promises. Its model had an exception for this.
- **Showed:** A deleted stranger had the secret, and a fork of the purged repository had taken its name. Undeleted under that name, the stranger served the secret, and the next collection took its retained values that reached it.
- **Cause:** An undelete under the same name was never checked against the bans.
- **Fix:** It is refused with 422, unless the repository lived under all those bans. `--as` brings it back whole.
- **Test:** `TestStrangerWithTheObjectIsNotUndeletedUnderANameThatBansIt` in `maintain`. `TestRandomHistoriesWithPurges` has lost the exception.
