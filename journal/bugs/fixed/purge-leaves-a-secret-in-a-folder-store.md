# On a folder store, a purge left the secret in a killed server's temporary file

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A server was killed as it wrote a pack. After a purge, a `gc` and a sweep, `.kedge/temp` still had the secret.
- **Cause:** A sweep aborts the unfinished uploads of dead keys, but a folder listed none.
- **Fix:** Each temporary file has its key beside it, and is listed and aborted as an upload. An independent check showed that the first fix missed the index, which carries small pushes. One that an older build left still goes only when the folder is opened an hour later.
- **Test:** `TestUnfinishedWriteIsAnUpload` in `folder`, and `TestPurgeInAFolderTakesTheIndexThatAKilledServerWasWriting` in `lab/e2e`.
- **Cost:** Each write to a folder makes and removes one more small file, with no sync.
