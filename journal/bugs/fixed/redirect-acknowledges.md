# Behind a redirect, the commands and the Go client reported changes that were never sent

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** The server's address answered 301, as from `http://` to `https://`. `kedge limits owner:acme bytes=1GB` exited with 0, and `client.Call` of `PATCH ~/settings` returned no error. Nothing had changed.
- **Cause:** After a 301, 302 or 303, Go sends a GET in place of any request. Its 200 was taken for the change's.
- **Fix:** Both places that send requests fail if the answer is to another method than they sent, and name the address. Reads are still followed, and so are a 307 and a 308 of a call to the API. An import's push fails on those, with an error.
- **Test:** `TestARedirectMakesNoReadOfAChange` in `internal/admin`.
