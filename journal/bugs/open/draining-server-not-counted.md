# A revocation does not count a draining server that is cut off

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check of [an earlier fix](../fixed/revocation-omits-absent-servers.md). 61fd4104 has it too.
- **Showed:** A server got SIGTERM, and a second later its peer lost its way to it. A revocation said `servers_unheard: 0`, and that server then took a new commit by the token.
- **Cause:** A server that had said that it was draining, and then fell silent, was taken to have stopped. The roster cannot tell those apart: it drops both.
- **Fix:** Such a server is called and counted for 30 s more. The default grace is 7 s.
- **Left:** A server that works on for longer while it is cut off, for a long `--drain-grace`, an `import --replace` or a long request. The 30 s of a revocation still bind it. To tell, a server would have to announce its end. That was not tried.
  Nor is a server counted that this one has never heard of.
- **Test:** `TestServerOutOfReachIsToldOrCounted` in `revocation` failed without the fix. `TestServerThatWasCutOffInALongDrainIsToldOrCounted` there is expected to fail.
- **Cost:** For 30 s after a server has stopped, revocations count it, and can take 0.5 s longer. So can changes of an owner's webhooks.
