# Some long reads use no segments

2027-01-10. **Open.** Class: broken promise.

- **Found by:** A reading of the code that joins segments.
- **Showed:** `git fetch --unshallow`, an export, and a clone with a filter other than `blob:none` or `tree:0` plan every commit, so their first byte is later the longer the history is. On 60,000 commits, a cold `--unshallow` began after 5.2 s. The others were not timed.
- **Cause:** Only a read that wants whole sections of a segment can join its bytes.
- **Left:** An export and an unshallowing want nearly whole segments, and could join those that the client lacks entirely.
- **Test:** `TestCloneWithAnyFilterBeginsAsSoon` in `maintain` is expected to fail. It counts the steps of work before the first byte.
