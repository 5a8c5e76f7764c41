# An independent check of the fixes to peers and to the store's answers

2027-01-05.

**Found and fixed:** [the read before an acknowledgement](../bugs/fixed/reads-before-acknowledging.md) could starve and had no bound;
[another cluster's answers](../bugs/fixed/one-server-on-another-store.md) were believed for 2 s, and by commands always; checks of the id were not shared
on a slow store; [one date in the past](../bugs/fixed/one-wrong-date.md), or a proxy's wrong `Date`, shortened retention.

**Left open** (their files say what has been done since): [an address that moves to a copy](../bugs/fixed/address-moves-to-a-copy.md), [one that changes
back](../bugs/fixed/store-changes-and-changes-back.md), and [a store's wrong clock](../bugs/fixed/stores-clock-is-believed.md).

**Held:** the stricter replies, on Ceph (`.ci/ceph`). 48 servers that start at once, and all take new passwords while each calls each. 1,500 callers
at once to one peer, none refused for its number. A server that joins while a stranger holds every gossip stream. Restores of a bucket, rolling
restarts and a change of the secret were only read, and run as far as the existing tests do.

**Seen to fail without their fixes:** `TestStrangersStreamsTakeLittle` (both bounds), `TestCheckThatHangsHoldsUpNoOther` and
`TestPeersMeetThoughTheirEntriesWerePutBack`.

**Changed tests:**

- `bucket/retry_test.go`: its store now sends an ETag for a write, as every store does. As strict.
- `cluster/node_test.go`: its servers answer pings while they join, as real ones do. As strict.
- `TestFleet`: requests rose by 93 to 102 a second, which is the recorded cost of one read for each push. The index's peak rose by 111 to 130, so
  its allowance of 100 is no looser than the cost.
