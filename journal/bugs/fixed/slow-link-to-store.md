# An upload to the store over a slow link was cut off as stalled

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** At a steady 40 KB/s, a push of 600 KB was refused with "storage is unreachable".
- **Cause:** Progress was counted as the body was read. Nothing is read while the socket's buffer drains.
- **Fix:** Before it gives a request up, the transport asks the kernel whether the other end has taken more bytes, and when
  the last were sent. Only Linux is asked.
- **Test:** `TestUploadIsNotCutOffWhileItsSocketDrains` in `bucket`.
