# Under SSE-KMS a backup read everything three times

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `kms-backup-reads-all-thrice.py`.
- **Showed:** A first pass read 3 times the repository's bytes.
- **Cause:** Equal files had unequal ETags, so the audit compared the bytes of each file that the pass had just checked and written.
- **Fix:** For a file of over 512 KiB, the copier lists the source's version before it reads, and the copy's after it has written. The audit remembers that pair.
- **Cost:** Two listings for each such file. A smaller one is still read again, once: that takes as many requests, and cheaper ones.
- **Test:** `TestLargeFileIsNotReadAgainForItsUnequalVersion`.
