# A ref with a candidate's name and another value filled the log with refused steps

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** [An independent check](../../reviews/queue-reverts-and-offboarding.md).
- **Showed:** The ref was made while the queue was off. Once the queue needed that name, a server logged 80 refused steps a second, and said nothing.
- **Cause:** A step looked for refs above and below the name, and not for the name itself. Each refusal woke the server again.
- **Fix:** It looks for that too. The server's log names the ref, and the queue goes on once that is deleted.
- **Test:** `TestARefWithACandidatesNameCostsNoEntries` in `api`.
