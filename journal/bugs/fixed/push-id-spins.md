# A writer's own push id made a server spin for ever, and a shared refusal was written to

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round; the shared error was known from an earlier round.
- **Showed:** From the 257th repeat of a push with its own `Kedge-Push-Id`, each took a core for good. And a repeated push wrote its position into an error that all requests shared.
- **Cause:** Both were in the handling of relayed pushes, whose ids came in headers and were counted on in one byte.
- **Fix:** [Relays are gone](../../decisions/no-relays.md), and those headers with them. Each entry's id is random and the server's own, every loop of a push is bounded, and nothing writes to a refusal.
- **Test:** `TestHeadersCannotNameAPushOrChangeItsAnswer` in `lab/e2e`.
