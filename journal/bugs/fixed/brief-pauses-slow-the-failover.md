# After a few brief pauses, a paused committer held others' pushes for 4 s

2027-01-09. **Fixed.** Class: broken promise. It came with [the fix of overload](../open/overload-slows-the-committer.md).

- **Found by:** An independent check of that fix.
- **Showed:** A committer was paused four times for 0.33 s, and then for 8 s. The slowest push through another server took 4.1 s, where a second is promised.
- **Cause:** Each late ping of a committer doubled the watchdog's patience, though the cluster had capacity to spare.
- **Fix:** That holds only while the sender is itself turning pushes away. The slowest push then took 0.3 s.
- **Test:** `TestBriefPausesDoNotSlowTheFailoverFromALongOne` in `commit`.
- **Cost:** None beyond that fix's.
