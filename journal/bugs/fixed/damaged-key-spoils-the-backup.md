# One flipped bit of the data key left no server able to start on the backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** The next pass copied the damage. Servers on both buckets said that the secret was wrong.
- **Cause:** The key had no checksum, and the copier copied every key outside a repository unchecked.
- **Fix:** The key carries a stamp, by which the copier tells a change of the secret from damage or an older key. The level, the retention and the age counter are checked too. A server names the damage.
- **Test:** `TestCopyNeverGetsWorse`, `TestEditsOfTheClustersKeysAreCopied`.
- **Cost:** If an older server changes the secret, the copy holds the key until `--accept keys/data`.
