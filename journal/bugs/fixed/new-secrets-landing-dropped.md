# A server that lacked a new secret dropped the waiting landings of its tokens

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the core.
- **Showed:** While a leaked secret was being replaced, a server that had not been restarted dropped six of six valid landings.
- **Cause:** [An earlier fix](landing-outlives-its-secret.md) took every unknown key for a removed one.
- **Fix:** A server drops the landing only if its keys have changed since the landing was asked for, or the key is its `--previous-secret`. Otherwise it leaves it to another. No server lands one whose key it lacks, so clocks decide only between dropping and leaving.
- **Not chosen:** Never to drop one would keep a thief's landing ready until its token expired.
- **Cost:** Such a landing waits for the patrol of a server that has the key. Its message has 11 bytes less. A server that is restarted with a stale file of public keys still drops it, so give a new key to all servers first.
- **Test:** `TestAWaitingLandingIsDroppedOnlyForASecretThatWasRemoved`.
