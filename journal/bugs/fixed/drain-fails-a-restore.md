# A drain failed a running `import --replace`

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** A reading of the code.
- **Showed:** A restore that a server had taken before SIGTERM could get no consent, unless a balancer led to another server. No ref was changed.
- **Cause:** The consent is a second request, and the port had closed.
- **Fix:** After its grace, a drain keeps the port open until the restores that are then running have ended, within `--drain-timeout`.
- **Test:** `TestDrainLetsARunningRestoreGetItsConsent` in `lab/e2e`.
- **Cost:** A request that reaches the server meanwhile has only what is left of that time.
