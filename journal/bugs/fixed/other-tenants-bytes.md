# One repository decided the bytes of another's answers

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** One tenant's stored bytes were sent in another's clones, so padded streams made those far larger, and a bad one broke them.
- **Cause:** Chunks of answers were remembered under their objects' ids. That memory was gone already. One smaller leak was left: a repository that lacked a base had "no delta pays" remembered for all.
- **Fix:** That is no longer remembered. Every other cache was read. Bodies are keyed by their hash, and made entries by the two ids that they are made from. Listings are keyed by the view and the serial numbers of open ref tables. Blocks and small files are keyed by their key in the bucket, and checksums by SHA-256. Tags and derived files belong to one repository, or its forks.
- **Test:** `TestAnswerDoesNotDependOnAnotherRepository` in `git/upload`, with a padded stream.
