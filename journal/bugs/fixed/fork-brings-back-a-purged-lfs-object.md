# A fork or an undelete gave a name its purged LFS object again

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** A name was purged and deleted. A fork into it came from a repository that had the object and had collected its pointer, and the name served the secret.
- **Cause:** The bans were looked for only in packs, and an object outlasts its pointer.
- **Fix:** A fork or an undelete into a name with bans also checks the source's LFS objects. A later repository of the name also refuses an upload whose banned pointer had an extension.
- **Cost:** Such a fork reads the source's catalog, and lists its folders.
- **Test:** `TestForkOrUndeleteBringsNoPurgedLFSObjectBack`.
