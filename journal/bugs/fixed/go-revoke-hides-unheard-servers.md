# The Go client's Revoke succeeded without proof

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `go-revoke-hides-unheard-servers.sh`.
- **Showed:** It returned nil, and the token's commit applied afterwards.
- **Cause:** It dropped the answer, and with it `servers_unheard`. The examples in Python and TypeScript ignored that count too.
- **Fix:** It fails with `ErrUnconfirmed`. The other calls of all three clients return the count, and each example now looks at it.
- **Test:** `TestRevocationIsUnconfirmedJustAfterAServerIsCalledStopped` in `lab/e2e`.
- **Cost:** A program gets an error for about an hour after a server's crash.
