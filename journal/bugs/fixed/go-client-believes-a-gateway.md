# The Go client took a gateway's error for a refusal

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** A commit was made, a gateway answered 504 in JSON, and `Commit` returned a refusal with no retry.
- **Cause:** Any object called `error` was taken for the API's.
- **Fix:** It must repeat the answer's own status, as the API's does.
- **Test:** `TestAGatewaysErrorIsNoRefusal`.
