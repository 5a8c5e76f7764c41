# An early refusal closed its connection without saying so

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A request with over 256 KiB unread was refused, and its connection closed. A proxy sent another client's request into it, which got 502.
- **Cause:** Full duplex stops package http from adding `Connection: close`, and the guard did not add it.
- **Fix:** The guard adds it to any answer of 300 or more, unless what is left of the body is known to be short enough to drain.
- **Cost:** A streamed request that is refused before its end loses its connection, even if it was short.
- **Test:** `TestRefusalSaysWhetherItsConnectionCloses` in `flow` failed without the fix.
