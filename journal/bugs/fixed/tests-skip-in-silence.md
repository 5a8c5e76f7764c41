# Tests could be skipped in CI unseen

2027-01-10. **Fixed.** Class: test.

- **Found by:** An independent reading of the tests.
- **Showed:** Without Git LFS, Spin, nginx, HAProxy or `promtool`, their tests were skipped, and CI passed. So were the upgrade's tests in a checkout with no history.
- **Cause:** Each test looked for its program by itself, and only two heeded `KEDGE_TEST_ALL_CLIENTS`.
- **Fix:** `internal/base/installed` has that rule once. History cannot be installed, so `.ci/run` says when it lacks a release.
- **Left:** The test of a brief outage still skips itself if the machine stood still, since the outage was then not brief. `systemd-analyze` stays optional.
- **Test:** With that variable set and no Spin on the path, `lab/model` fails, where it passed.
