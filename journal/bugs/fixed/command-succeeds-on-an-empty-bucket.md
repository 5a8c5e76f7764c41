# A revocation that was sent to a mistyped bucket was confirmed

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** With the prefix left out of `--bucket`, `kedge token revoke` printed "Revoked", and the token went on working. `limits`, `bucket format`, `repo list` and `repo sweep` succeeded there too.
- **Cause:** Any empty place was taken for a cluster's bucket.
- **Fix:** A command refuses a bucket that nothing has used, before its first write, and makes no folder. Only `import`, `mirror`, `repo create` and `bucket format` with an older level may begin one.
- **Test:** `TestMistypedBucketOrNameChangesNothing` in `cmd/kedge`, made from the list of commands.
- **Cost:** Limits cannot be set before the first server or repository.
