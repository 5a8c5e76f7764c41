# A command of root's that is killed can leave a folder that the server cannot use

2027-01-06. **Open.** Class: broken promise.

- **Found by:** An independent tester of the fix for [root's files in a folder store](../fixed/root-owns-files-in-folder.md).
- **Showed:** Root's command on another user's folder store was killed between making a folder and giving it away. The server then could not start: "permission denied". That took an aimed kill; 150 at random moments never hit it.
- **Cause:** A folder or a lock is root's from when it is made until the next system call.
- **Fix:** None yet. To give away whatever root finds on its way mends it at the next command, but [gives away too much](root-gives-away-through-links.md). To make the folder elsewhere and rename it into place was not tried.
- **Test:** `TestFolderThatAKilledRootHasLeftIsMended` in `bucket/folder` is expected to fail. It needs root.
