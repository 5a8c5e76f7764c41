# A server that started from a checkpoint remembered a key that the others had forgotten

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** One stack answered two landings whose keys were taken two seconds apart. An hour later an entry's time fell between the two, and a checkpoint followed.
  The first key was then used again. A running server accepted that landing, and one that had started from the checkpoint refused it. So one log gave two values to a branch. An independent check staged this on the log's state.
- **Cause:** [A key's own date](stores-clock-is-believed.md) could stop the forgetting in the middle of a position. A checkpoint only says from which position on keys are kept, so it brought the forgotten one back. No release had this.
- **Fix:** The keys of one position are forgotten together, once none of them is young.
- **Test:** `TestKeysOfOneStackAreForgottenTogether` in `wal`.
- **Cost:** A landing's key stays for as long as the youngest of its stack.
