# A padded object cost every later reader memory that nobody counted

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** By reading: a push could pad a tiny tree, commit or file to gigabytes with empty deflate blocks. Each read of it then held all of that, and each clone was sent it, even if someone else later pushed the same object.
- **Cause:** Streams are stored as they come, and memory is charged by an object's size.
- **Fix:** A stream of over twice its content, plus 4 KiB, is refused. No compressor comes near that. One that is stored already stays.
- **Test:** `TestPaddedStreamIsRefused` in `git/ingest`.
