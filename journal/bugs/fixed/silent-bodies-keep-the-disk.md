# Stalled API requests kept the disk from their subject's push

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of uploads.
- **Showed:** With `--cache-limit 256MiB`, twelve API requests each sent 15 MB of a body and stalled. The same subject's push of 30 MiB was refused for want of disk.
- **Cause:** A long body waits in a file until it is whole. It gave way to its own account only as a push does, after 30 s of silence.
- **Fix:** Git pauses in a push, but an API client has its body ready. So such a body gives its disk to its tenant's push after one second of silence.
- **Test:** `TestSilentBodyGivesItsDiskToAPush` in `flow`. The case above was run again as processes: the push was refused before the fix, and taken after it.
- **Cost:** When the disk for uploads is full, an API request that pauses for a second can be cut off. Nothing of it has then been applied.
