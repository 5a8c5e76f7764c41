# Root gave a folder store's owner a file that it had not made

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [root's files in a folder store](bug-root-owns-files-in-folder.md), which caused it.
- **Showed:** The folder's owner made the store's locks links to a private file of root's inside the folder. Any write by root then gave that file to the owner.
- **Cause:** Root gave away whatever it had opened, and each folder on the way to it.
- **Fix:** It gives away only a file or a folder that the same call has made.
- **Test:** `TestRootGivesAwayNothingThatItDidNotMake` in `bucket/folder`, which needs root.
- **Cost:** A later command of root's no longer mends [what a killed one has left](bug-killed-root-leaves-a-folder.md). The guide gives the `chown` for that.
