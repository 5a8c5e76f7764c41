# With `credential.useHttpPath`, a redirected push finds no token

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** The helper is asked for the URL that ends in the seal.
- **Cause:** [The redirect that carries a push's position](../../decisions/push-position.md).
- **Left:** Spellings that Git drops from the path were tried, and proxies broke them.
- **Test:** `TestHelperThatGoesByPathGivesItsTokenToAPush` is expected to fail.
