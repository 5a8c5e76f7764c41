# A fork took two of the requests that its source's owner is allowed

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fixes for late requests.
- **Showed:** With `requests=5` and four forks a second, two thirds failed. With the command of 392d35b none did.
- **Cause:** Clients first read the source's position, so that a late fork takes no later repository of that name. The read counted too.
- **Fix:** They already read the new name's position, and that answer now has the source's too, if the request names it in `Kedge-Source`. Repeating a refused fork would not have helped, since the rate itself was halved.
- **Cost:** That read of the source's index counts only against the token and the new name's owner. Clients of format 7 still make two requests.
- **Test:** `TestForkTakesOneRequestOfItsSource`, `TestSourcesPositionIsToldOnlyToItsReaders`.
