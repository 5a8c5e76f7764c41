# A reader that has stopped holds up a drain or a collection for 11 minutes

2027-01-09. **Open.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checked-by-testers.md), as a lead.
- **Shows:** A client takes 2 MiB of an answer, and stops. Its request goes on for 11 minutes. By reading, a drain waits for it up to `--drain-timeout`, and `gc` [keeps what it may need](gc-returns-with-garbage.md) and exits with status 3.
- **Cause:** A reader saves up to ten minutes of credit. From the server, one that has stopped looks the same as a slow one behind large buffers.
- **Tried:** A credit of eight minutes, which ends within the default `--drain-timeout`. Under a fake clock the stopped reader was then cut off in time. So was one that read 5 KB a second behind a buffer of 2.9 MB, which is spared today. It was not kept.
  The limit was once a minute, which [cut off steady readers](../fixed/steady-reader-cut.md), and an answer that has begun is promised to end whole.
- **Left:** No rule can end one and spare the other. A proxy with a buffer of 3 MB, whose client reads 5 KB a second, takes nothing for ten minutes. Its socket is then in the same state as that of a reader who has stopped.
  An operator who prefers to cut both has `--drain-timeout` and `gc --break-clones`.
- **Test:** `TestReaderThatHasStoppedIsSoonCutOff` in `flow`, expected to fail.
