# A parent's `verify` passed over a lost LFS object that its fork needed

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** The work on [a fix to `verify`](verify-skips-what-forks-need.md).
- **Showed:** The bucket lost an object that a fork had from its parent, and the parent got it again under a later key, which the fork may not see. The parent's `verify` passed, and the fork could not serve the object.
- **Cause:** The parent's check passed over every oid that it had read under any key. That was meant to spare an owner who may not mend the fork.
- **Fix:** The exception is gone. It was seldom needed: an upload writes the lost key again if the catalog names it, and only the tests' own uploads always took a new one. For the rest, a repair of the parent now takes the bytes from any of its keys with that oid, so the bucket can be its own source.
- **Test:** `TestParentIsSoundOnlyIfItsForkHasWhatItLent` in `maintain`. `TestVerifyFindsALostLFSObject` and `TestVerifyPassesAfterManyLFSObjectsAreMendedAmidOtherUploads` required the wrong answer, and now require the failure.
