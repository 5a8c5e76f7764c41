# A command of root's that is killed can leave a folder that the server cannot use

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [root's files in a folder store](root-owns-files-in-folder.md).
- **Showed:** Root's command on another user's folder store was killed between making a folder and giving it away. The server then could not start: "permission denied". That took an aimed kill; 150 at random moments never hit it.
- **Cause:** A folder or a lock is root's from when it is made until the next system call.
- **Fix:** Only the folder's owner may write to it, so root makes nothing there. To give away whatever root finds on its way had mended it at the next command, but [gave away too much](root-gives-away-through-links.md).
- **Test:** `TestAnotherUsersFolderIsOnlyRead` in `bucket/folder`, which needs root.
