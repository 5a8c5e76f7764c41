# Calls no longer shared connections with the pings and checks that guarded them

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [checked connections](store-changes-and-changes-back.md).
- **Showed:** An independent check of [checked connections](store-changes-and-changes-back.md) staged two faults that the build before them had survived.
  - A store closed the connection that had just been checked, as one that is draining does. The next one led to an empty store, and stayed open. Every read on it was told that an object that exists does not.
  - A firewall dropped all that was sent on eight idle connections, and let new ones through. A read failed after 9 s, though the store was well.
- **Cause:** Calls had a pool of their own. A connection that replaced a closed one joined it with no check, and the later checks never took it. Nor did the pings, which used to use up the dead ones.
- **Fix:** A request whose checked connection is closed goes to the pool that the checks use. When an attempt has had no answer for 2 s or more on a connection that had been idle, the other idle ones of the calls are closed.
- **Test:** `TestConnectionThatWasNotCheckedIsNotTrusted` and `TestDeadIdleConnectionsFailNoCall` in `bucket`.
- **Cost:** After such a stall, the next calls need new connections.
