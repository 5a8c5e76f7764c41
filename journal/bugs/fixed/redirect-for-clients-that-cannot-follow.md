# Two clients were sent a 307 that they cannot follow

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fixes of format 8, before their release.
- **Showed:** Kedge's Go client blamed the server's address. Node 20's `fetch` threw, if a push's body was a `Buffer`.
- **Cause:** [The redirect of a doubted change](../open/client-without-a-position-is-doubted.md) goes by `User-Agent`.
- **Fix:** The Go client has one of its own, and Node gets the refusal.
- **Test:** `TestUndatedCallIsToldThePositionWithWhichToRepeatIt` and `TestPushWithNoPositionAppliesOnlyIfItsClientStillWaits`.
