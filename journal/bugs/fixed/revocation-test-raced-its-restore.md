# A test of revocations restored the bucket while a server was reading it

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's own tests, in CI.
- **Showed:** `TestRevocationOutlastsARestoreOfTheBucketWhileAServerKnowsIt` failed a run of CI, and then 10 runs of 405: the list had all its entries, but not all their copies.
- **Cause:** The test means an exact restore, but makes it key by key, at the very instant of its fake clock at which a server reads the list. By reading, that server logged entries from copies that the test then deleted.
  No token was admitted. That a restore which goes key by key can remove a file just after a look [has no fix](restored-in-mid-push.md).
- **Fix:** The restore begins when all that is due at that instant is done. No assertion changed. It then passed 400 runs of 400.
- **Test:** That one.
