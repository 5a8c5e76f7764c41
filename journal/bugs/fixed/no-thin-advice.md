# A refusal advised an option that Git ignores, and an old depth-1 clone uploaded its whole tree

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Known from an earlier round.
- **Showed:** A push of deltas that expand too far was told to use `--no-thin`, which does nothing over HTTP. And a depth-1 clone pushed all its files once `main` had moved 700 times.
- **Cause:** The advice had never been followed in a test. The listing no longer had the clone's one commit.
- **Fix:** The advice is a command that works, and the test runs it. A writer's shallow fetch [is remembered](../../decisions/late-agents.md), and shown to its next push.
- **Test:** `TestAdviceForAPackThatExpandsTooFarWorks` and `TestLateAgentsUploadOnlyTheirChange` in `lab/e2e`.
