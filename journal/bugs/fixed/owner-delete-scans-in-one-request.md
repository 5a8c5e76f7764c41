# `owner delete` read all of an owner's logs in one silent request

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the code.
- **Showed:** It was not run at that size. With about 100,000 repositories, the check that a webhook has had its last events would outlast a proxy, at every repeat.
- **Cause:** `if_delivered` read every log before it answered, and began again each time that one was behind.
- **Fix:** One request reads a page of 100, and its 409 says where to go on. The command keeps that place, shows it, and gives the receiver 20 s for each page.
- **Cost:** One request for each 100 repositories.
- **Test:** `TestOwnersDeletionChecksItsHookAPageAtATime` in `lab/e2e`.
