# A revocation counted as confirmed by a server that had not been told

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** Reading, after an independent check of a rolling upgrade had seen one request admitted just after such an answer. That run was not traced, but this cause fits it, and both builds have it.
- **Showed:** One of two servers was paused, and the other had noticed. A revocation then said `servers_unheard: 0`. A server that is not told admits the token for up to 30 s.
- **Cause:** Only the peers that counted as reachable were called or counted. One that has just restarted or resumed is not yet among them.
- **Fix:** Every known server is called, unless it has said that it is stopping, and [has been silent for 30 s](draining-server-not-counted.md). One that gives no answer is counted.
  A server that this one has never heard of still cannot be. The 30 s bind it.
- **Test:** `TestServerOutOfReachIsToldOrCounted` in `revocation` fails without the fix.
- **Cost:** For an hour after a server has died, revocations count it, and can take 0.5 s longer. So can changes of an owner's webhooks.
