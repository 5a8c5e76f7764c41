# A write that lands a second time, between two restores, can leave the log without its file

2027-01-05. **Open.** Class: lost data.

- **Showed:** In a staged test. A file's write is sent twice, and one attempt is held up in the network. The other succeeds, a restore removes the file, the committer swaps, and a backup is taken.
  Then the first attempt lands, and the committer sees the file. If that backup is put back before the next swap, the log names a file that is gone.
- **Cause:** [The rule](bug-kept-record-and-two-restores.md) needs each write to land once, or to differ from all others. A retry or a twin of a write has the same key and bytes.
  By reading, so have two uploads of one LFS object that get one position on either side of a restore, and two forks' keys for one position.
- **Fix:** Records that are written again now have marks, and a swap's twin has bytes of its own. That does not reach a repeated request. Kedge could give each attempt a key of its own,
  but a key is in the log before a large upload begins, so every retry would begin the push again. That was not built. Nor would it help if a proxy repeats a request: the bucket is then, byte for byte, one in which
  the write landed once, and any number of looks has a last one. To stop the servers during a restore avoids it.
- **Test:** `TestWriteThatLandsAgainBetweenTwoRestoresLosesNoFile` in `commit`, expected to fail.
