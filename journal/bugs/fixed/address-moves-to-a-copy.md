# A running server whose address for the bucket comes to lead to a copy works on the copy

2027-01-05. **Outside the model.** Class: lost data.

- **Found by:** [An independent check of the fixes to peers and to the store's answers](../../reviews/checked-peers-and-bucket.md).
- **Showed:** It acknowledges pushes that are only in the copy, and serves the copy's refs. A healthy server acknowledges nothing on its
  word. But one that is so busy that it has this peer read the index for it can serve old refs for up to 2 s.
- **Cause:** The copy has the cluster's id, and the passwords of all servers that ran when it was made.
- **Fix:** **None is possible** for a server that has moved and reaches no peer, or if all have moved. A copy of the store's disks gives the very answers
  that the original would, dates included. A server must work on those answers even when it reaches no peer, so it works on the copy.

  Peers that it does reach can show only that there are two stores, and not which is the true one: each side finds the other's writes missing.

  **A vote was tried, and not kept.** Before an acknowledgement, a server wrote a new key and asked each peer to read it. If it lost the vote, it acknowledged nothing and was not ready.
  Three servers, on buckets in memory, each took 50 commits after some of them had moved to a copy. The table has the commits that were acknowledged and lost, and those that sound servers failed.

  | | one has moved | two have moved | all have moved |
  |---|---|---|---|
  | no vote | 49 lost, 0 of 100 failed | 98 lost, 1 of 50 failed | 150 lost |
  | a majority, asked once a second | 6 lost, 0 of 100 failed | 98 lost, 44 of 50 failed | 150 lost |
  | a majority, asked for each commit | 0 lost, 0 of 100 failed | 98 lost, 50 of 50 failed | 150 lost |
  | any one peer can forbid it | 0 lost, 100 of 100 failed | 0 lost, 50 of 50 failed | 150 lost |

  A majority helps while few have moved. Once most have, it stops just the sound servers, so a balancer would send every push to the copy. The last rule lets one server stop all the others, against `bystander`.
  Each vote is also a write, a deletion and a read by every peer. With a vote for each commit, both tests below still failed: one has no peer, and the other acknowledges nothing.

  For the busy server, the time had no bound; it now reads for itself every 2 s, and the first contradiction drops the peer. **The rest has a fix, which is not the default:**
  with a very large `--direct-reads` no server asks a peer. The reads of an index then grow with the fleet, beyond what a store serves. Held to 2,000 a second, each would wait up to 200 ms among 400 servers.
  Either way the server that has moved gives the same old refs to its own clients. A peer could prove its read only by finding something that the asker wrote after the request arrived, which is a write for each read.
- **Verdict:** An assumption of the guarantees, and no bug. Two stores behind one address are not one history. A copy by `kedge bucket copy` has no `cluster/id`, so a running server refuses it, and [none starts on it](../../decisions/promote.md). A server that comes back from an exact copy [holds](../../decisions/fence.md) what it acknowledged there.
- **Test:** `TestServerThatComesBackFromAnExactCopyHoldsWhatItAcknowledgedThere` in `propose`, and `TestPeerOnACopyIsSoonFoundOut` in `confirm`.
