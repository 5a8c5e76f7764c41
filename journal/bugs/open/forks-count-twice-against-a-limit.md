# A fork takes two of the requests that its source's owner is allowed

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent tester of the fixes for late requests.
- **Showed:** With `requests=5` and four forks a second, two thirds failed. With the command of 392d35b none did.
- **Cause:** Clients first read the source's position, so that a late fork takes no later repository of that name. The read counts too.
- **Left:** Have clients wait and repeat a fork that is over the rate. Not tried yet.
- **Test:** `TestForkTakesOneRequestOfItsSource` is expected to fail.
