# A revocation does not count a draining server that is cut off

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [an earlier fix](revocation-omits-absent-servers.md). 61fd4104 has it too.
- **Showed:** A server got SIGTERM, and a second later its peer lost its way to it. A revocation said `servers_unheard: 0`, and that server then took a new commit by the token.
- **Cause:** A server that had said that it was draining, and then fell silent, was taken to have stopped. The roster cannot tell those apart: it drops both.
- **Fix:** Servers are counted [from a listing of their entries in the bucket](../../decisions/revoked-with-proof.md), and not from gossip. That also counts one that was never heard of. An earlier fix counted a draining server for 30 s more, which was a guess.
- **Test:** `TestServerOutOfReachIsToldOrCounted` in `revocation`, `TestEntryStaysWhileItsServerRunsAndForAnHour` in `cluster`, and `TestRevocationIsConfirmedOnlyIfEveryServerHasStoppedCleanly` in `lab/e2e`.
- **Cost:** One listing for each round of revocations, and one write by each server every ten minutes.
