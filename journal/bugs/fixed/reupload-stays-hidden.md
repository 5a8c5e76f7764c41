# An LFS upload to a living repository stayed hidden

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of that day's fixes.
- **Showed:** One subject uploaded to a free name, and another created it. A second `git lfs push --all` exited with 0, yet nobody else got the object.
- **Cause:** The batch and the upload found the uploader's [hidden key](upload-to-a-free-name.md), and took it for the repository's.
- **Fix:** An upload to a living repository sees no hidden key, and so stores the object for all.
- **Cost:** Such an object is sent and stored twice.
- **Test:** `TestUploadToALivingRepositoryIsNotHiddenByAnEarlierOne`.
