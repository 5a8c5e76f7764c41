# A late fork took the next repository of its parent's name

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent tester of the core.
- **Showed:** A proxy held a fork that its client had given up. The parent was deleted, and another repository took its name. The request forked that one, for the first fork's readers.
- **Cause:** `free_since` dates only the new name. An undelete under a new name had the same gap.
- **Fix:** Both routes take `since` for their source, and our clients send it. A request without one is [still open](unread-request.md).
- **Cost:** One more request for each fork by our clients.
- **Test:** `TestLateForkOrUndeleteTakesNoSuccessor`.
