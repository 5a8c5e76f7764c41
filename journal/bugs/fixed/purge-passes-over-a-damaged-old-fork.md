# A purge passed over a damaged old fork in silence

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The last release had renamed a parent three times, and the fork's index was cut short. The parent's purge exited 0. After `take-back`, the fork served the secret.
- **Cause:** Each search for the kin that no list leads to skipped the logs that it could not read.
- **Fix:** Those are suspects, so the purge names them and exits 3.
- **Test:** `TestPurgeTellsOfADamagedLogThatMayBeAnOldFork` in `maintain`.
- **Cost:** A purge that has to read every log, as each does until the lists are complete at level 7, also names any damaged stranger.
