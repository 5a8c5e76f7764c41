# One broken LFS download ended an export or a mirror

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `cut-lfs-download-ends-with-one-byte.sh`.
- **Showed:** The command exited with 1, and its whole message was the object's last byte.
- **Cause:** After a cut it asks for the last byte, to learn whether the server found damage. It took the 206 for a refusal.
- **Fix:** A request for a range takes 206, so the cut is reported as one, and is tried again.
- **Test:** `TestLFSDownloadThatIsCutIsTriedAgain`.
- **Cost:** None.
