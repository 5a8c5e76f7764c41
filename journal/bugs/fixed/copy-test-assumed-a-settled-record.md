# A test of the copy assumed that four commits settle a record

2027-01-09. **Fixed.** Class: test.

- **Found by:** Runs of about 1,100 tests with random pauses in the store and in read-backs.
- **Showed:** `TestForkCarriesNoDamageToItsParent` saw the parent copied too.
- **Cause:** The index keeps a record until it has been read back, however many commits follow. The copier rightly took the good bytes from there.
- **Fix:** The test commits until the index says that the record is settled. No assertion has changed.
- **Test:** That one. With the pauses it failed within three runs, and now passes 150.
