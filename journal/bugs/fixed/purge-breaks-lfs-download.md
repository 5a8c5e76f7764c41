# A purge broke off an LFS download that had begun

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** A client paused in a download of 40 MB. Its repository was deleted, the window passed, and another server collected it. The download ended early. So it did if the name was in use again, and in a fork.
- **Cause:** A download gave up its snapshot before it began, so its server kept no mark.
- **Fix:** One that takes more than one read of the bucket keeps its snapshot, and is marked as a clone is. All three then ended whole, and the objects went afterwards.
- **Test:** `TestLongDownloadIsMarked` in `server/lfs`. The tests of [answers](answer-gaps.md) show that a mark keeps a deleted repository.
- **Cost:** A long download holds back collection as a clone does, and `gc` calls it one. `--break-clones` ignores it too.
