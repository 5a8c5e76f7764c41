# A repository's own hook was never told of its undelete

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients.
- **Showed:** It got `delete`, and then pushes.
- **Cause:** Its cursor began after that event, as a new fork's does.
- **Fix:** In format 7 it begins just before.
- **Test:** `TestUndeletedHookIsToldOfTheUndelete` in `webhook`. `TestUndeleteAfterPushesToTheNameAndACollection` had wanted nothing sent, and now wants that one event.
- **Cost:** None.
