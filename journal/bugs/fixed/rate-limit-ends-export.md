# A limit on requests made a repository with many LFS objects impossible to back up

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** With `requests=50` and 300 LFS objects, `kedge export` failed every time, with `--bucket` too, and kept nothing. So did `import`.
- **Cause:** A 429 ended the command, and a second run made as many requests.
- **Fix:** Each request of an import or an export waits as long as the refusal says, if that is at most 30 s, and is sent again, up to 60 times. So does a push, whose refusal has only words.
- **Test:** `TestImportAndExportWaitOutALimitOnRequests` in `admin`.
- **Cost:** These commands go at the limit's pace, with `--bucket` too.
