# An LFS object that was uploaded to a free name went to whoever created it

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** One subject uploaded, another created the repository, and it served the object.
- **Cause:** [git-lfs uploads before the first push](../../decisions/lfs-catalog.md), and pending objects did not say whose they were.
- **Fix:** From format 7, each uploader to a free name has a stamp of its own in its keys. The repository and its forks show such an object only to that subject, until it makes an event there, such as the creation or a push.
- **Not chosen:** To drop the others' objects at the creation would lose acknowledged uploads when two first pushes race. A catalog for each uploader would need its own copying, checking and repair.
- **Limits:** It left [two ways to read such an object](upload-to-a-free-name-is-read-by-others.md).
- **Cost:** If one subject uploads to a free name and another commits through the API, the second gets 422. Create the repository first. Git LFS uploads again by itself.
- **Test:** `TestUploadToAFreeNameDoesNotReachAStrangersRepository`.
