# The fault check gave a drain ten minutes, and killed it after 45 s

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's fault check, `kedge-lab torture`.
- **Showed:** `kedge-lab torture --seed 4111` failed on eaacba9, with no violation: a server had not stopped 45 s after SIGTERM. That run stays failed.
- **Cause:** [a drain now lets a `gc` finish](drain-ends-jobs.md), for up to `--drain-timeout`, and a `gc` waits out its primary's faults. The rig left that flag at ten minutes, though
  the guide says that a supervisor must wait for all of it. That it was a `gc` is inferred: no recorded request was open, and another slow drain's stacks showed one.
- **Fix:** the 45 s stay. Servers get `--drain-timeout=44s`, so a job is told to run again in time. A run fails if any other request is cut off then, as it did when the server was killed.
  A `gc` that hangs is not noticed by this rule, and was not while a drain cancelled it. [Another rule](gc-waits-without-bound.md) now does.
- **Test:** `TestADrainThatCutsRequestsOffFailsTheRun` in `lab/torture/rig`.
