# The Go client could not send a bundle

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** `Call` is promised for every route, but `PUT ~/bundle` got "the body is not a version 2 Git bundle", whatever it was given.
- **Cause:** Every body was made JSON.
- **Fix:** A body that is an `io.Reader` is sent as it is.
- **Test:** `TestCallRestoresABundle` in `client`.
