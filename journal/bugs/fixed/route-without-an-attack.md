# A new route had no attack, so a test failed

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestEveryRouteHasAnAttack` failed in two full runs: "no attack asks for POST /api/v1/repos/{owner}/{name}/bundle/consent".
- **Cause:** The test was right, and failed every time. [A restore's consent](late-restore.md) brought that route in `9940f91`, and no attack with it.
- **Fix:** The attack `consent-flood`, in `7140e22`. It asks with a ticket that no restore has, so it never reaches the logging of a consent. [It was checked](../../reviews/checked-starved-tests.md).
- **Test:** The same test, in `lab/abuse`, unchanged.
