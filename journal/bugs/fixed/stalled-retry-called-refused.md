# A retry whose body stalled made the clients call a commit refused

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** The first answer was lost, and the retry got 400 `invalid`, which clients take for the outcome of every attempt. The commit was on `main`.
- **Cause:** Any error in reading a body was called the request's fault.
- **Fix:** A body that does not arrive whole gets 503 `unavailable`, so it is sent again.
- **Test:** `TestBodyThatBreaksOffIsNotCalledInvalid`.
