# `mirror --push` failed if LFS uploads had a URL of their own

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](mirror-push-believes-a-gateways-page.md). No release had it.
- **Showed:** With `lfs.pushurl` set, the command said that the host "does not serve" an object that it had stored, and held back the branch.
- **Cause:** The download that proves an upload went only to the usual URL.
- **Fix:** It asks `lfs.pushurl` first, and the usual URL for what is still absent.
- **Cost:** One `git config` for each batch of objects.
- **Test:** `TestPushProvesAnLFSObjectWhereItWasSent` in `admin`.
