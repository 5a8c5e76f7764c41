# `gc` broke a clone whose server was cut off from the store, though it reached a peer

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the core, on 9bc05f7a.
- **Showed:** After a cut of a whole retention window, `gc` exited with 0 and the clone ended with an error.
- **Cause:** A peer wrote the marks, but with the last tick that their server had read. So each new one had already lapsed.
- **Fix:** The peer replies with its own tick, which dates the next mark. An earlier build's reply is empty, and changes nothing.
- **Test:** `TestPeerDatesTheMarksOfAServerThatCannotReadTheTicks`. It fails without the fix.
