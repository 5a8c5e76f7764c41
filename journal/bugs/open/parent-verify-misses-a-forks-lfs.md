# A parent's `verify` passes over a lost LFS object that its fork needs

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** The work on [a fix to `verify`](../fixed/verify-skips-what-forks-need.md).
- **Shows:** The bucket loses an object that a fork has from its parent, and it is uploaded to the parent again. The parent's `verify` passes. The fork cannot serve the object, and its own `verify` says so.
- **Cause:** The upload takes a later key, which the fork may not see. The parent's check passes over every oid that it has read under any key.
- **Tried:** Without that exception the parent fails until each fork has been mended, which its owner may have no right to do. Two older tests, `TestVerifyFindsALostLFSObject` among them, require that the upload mends the parent, so that was undone. A fix would have the upload write the lost key again.
- **Test:** `TestParentIsSoundOnlyIfItsForkHasWhatItLent` in `maintain`, expected to fail.
