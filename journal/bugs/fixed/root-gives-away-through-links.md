# Root gave a folder store's owner a file that it had not made

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [root's files in a folder store](root-owns-files-in-folder.md), which caused it.
- **Showed:** The folder's owner made the store's locks links to a private file of root's inside the folder. Any write by root then gave that file to the owner.
- **Cause:** Root gave away whatever it had opened, and each folder on the way to it.
- **Two fixes that fell short:** It gives away only a file or a folder that the same call has made.
  An independent tester of this fix found a race: the owner swapped a new folder for a link to root's file before root opened it. Root now gives away what it opens there only if that is a folder, is not a link, and has changed in the last 5 s.
  No call both makes a folder and opens it. So a folder of root's inside the store that has just changed could still be taken for the new one. A file cannot.
- **Fix:** Only the folder's owner may write to it, much as in Git. The code that changed owners is deleted.
- **Test:** `TestAnotherUsersFolderIsOnlyRead` in `bucket/folder`, which needs root.
