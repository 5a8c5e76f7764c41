# An export by root left files in a folder store that its server could not open

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** Root exported for over 5 s with `--bucket` from a folder of another user. Three of the store's locks were then root's, with mode 0600, and a 256th of all keys share each. The guide warned only of commands that write.
- **Cause:** A long answer writes marks, which keep its files from collection. Every file and folder belonged to whoever made it.
- **Fix:** Root gives each file and folder that it makes to the owner of the store's folder, a file of data before it takes its place. So `repair` as root is safe too. If root is killed between making a lock or a folder and giving it away, [that one stays root's](killed-root-leaves-a-folder.md).
- **Test:** `TestAnotherUsersFolderIsOnlyRead` in `bucket/folder`, which needs root.
- **Cost:** A server that runs as root on another user's folder now writes files that this user can read.
- **Replaced:** Root now [may not write there at all](root-gives-away-through-links.md), and `TestAnotherUsersFolderIsOnlyRead` is the test.
