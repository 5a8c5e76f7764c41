# A server that could not write stopped waiting landings

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** One server's writes failed, and its reads did not. Pushes through the others worked, but no waiting landing of a repository that ranked it first ever landed.
- **Cause:** Those landings were handed to the first-ranked server, which was passed over only if it did not answer.
- **Fix:** A server that has failed at them passes them to the next in rank, twice at most.
- **Cost:** Each step of such a queue first waits for the broken server to fail, which can take 12 s. A landing that no server can make is tried by three.
- **Test:** `TestAQueueMovesWhileAServerCannotWrite` in `api`.

That fix has been [replaced](server-that-cannot-write-keeps-every-fork.md).
