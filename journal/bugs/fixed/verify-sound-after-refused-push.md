# One refused push made `verify` call a lost repository sound

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [a push that is refused as a copy](git-push-refused-as-a-copy.md).
- **Showed:** The bucket lost an index, and `verify` said that the repository was not found. After a push to it had been refused, `verify` said that it was sound, with no refs.
- **Cause:** The refusal began a log, and `verify` took any log for a repository.
- **Fix:** [Such a refusal begins no log](refusals-fill-the-owner.md). Others can, such as one with an idempotency key. So `verify` also says "not found" of a log that has never had a repository.
- **Test:** `TestVerifyFindsNoRepositoryInALogOfRefusals` in `maintain`.
