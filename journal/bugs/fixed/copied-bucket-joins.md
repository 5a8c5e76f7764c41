# A server on a copy of the bucket joined the live cluster

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** Pushes to a live server were acknowledged and existed only in the copy, and deletions in the copy deleted live
  repositories. An older build also relayed requests to whatever had a dead peer's address; relays have since gone.
- **Cause:** Whoever had the secret and the cluster's id was a peer, and the id is copied with the bucket. A receiver
  believed the head that its committer returned.
- **Fix:** Each run of a server writes a random password into its entry. Every call and answer is sealed with a key from both
  ends' passwords, and each end reads the other's from its own bucket. A server pings before it gossips, so a stranger is not
  ranked either. A push, any other entry or a landing is answered only once the receiver's own swap or read shows its log. A
  peer's older index is not believed. When the bucket contradicts a peer, the server takes a new password, which drops a peer
  whose store has changed. One case is left: [a *running* server's address comes to lead to a copy](address-moves-to-a-copy.md).
- **Test:** `TestServerOnACopyOfTheBucketIsNoPeer`, `TestDeadPeersAddressPassesToAnother` and
  `TestChallengeDropsOnlyThePeerWhoseStoreHasChanged` in `cluster`; `TestNothingIsAcknowledgedOnAPeersWord` in `propose`; `TestNoAnswerComesFromALogThatTheBucketLacks` in `land`;
  `TestPeersOlderIndexIsNotBelieved` and `TestOwnHeadIsNotAnsweredByAPeersLaterRead` in `confirm`.
- **Cost:** A forwarded push waits for one more read of the index, which is shared, and has [a budget of its own](reads-before-acknowledging.md).
  If that read fails the outcome is unknown, where it was a success. The first call between two servers costs each a
  read, so two that have never spoken cannot while either has no storage. The protocol of calls has changed: older servers
  are not peers of these.
  In the simulated fleet, at 100 pushes a second, that is 100 more reads a second, and the loop's median goes from 95 to 105 ms.
