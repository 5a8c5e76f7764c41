# A client's retry passed for a new request

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients.
- **Showed:** After one lost answer, `kedge landing add` brought back a commit that a force-push had removed, or landed in the name's next repository.
- **Cause:** The three clients read a new position before each attempt.
- **Fix:** A call keeps the position of its first attempt. That also saves a read for each retry.
- **Test:** `TestARetryIsNoNewRequest`, and the test of that name in the Python and TypeScript clients.
