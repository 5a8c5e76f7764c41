# Slow readers of an earlier position's bundle filled a server's memory

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** 40 readers of a repository with 2 million refs took a server past 6 GB.
- **Cause:** Each held every ref that had changed since, and nothing counted that.
- **Fix:** They are reserved from the requests' memory, as are the tips. This came with flow control: the same 40 readers now take a server
  from 0.7 to 1.5 GB.
- **Test:** `TestUndoneRefsAreChargedToTheRequest` in `internal/log/history`.
