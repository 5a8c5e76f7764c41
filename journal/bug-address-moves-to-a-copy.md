# A running server whose address for the bucket comes to lead to a copy works on the copy

2027-01-05. **Open.** Class: lost data.

- **Showed:** It acknowledges pushes that are only in the copy, and serves the copy's refs. A healthy server acknowledges nothing on its
  word. But one that is so busy that it has this peer read the index for it can serve old refs for up to 2 s.
- **Cause:** The copy has the cluster's id, and the passwords of all servers that ran when it was made.
- **Fix:** None is possible for the server that has moved. A copy that is up to date gives the very answers that the original would, and
  a server must work when it reaches no peer. For the busy server, the time had no bound; it now reads for itself every 2 s, and the
  first contradiction drops the peer. A peer could prove its read only by finding something that the asker wrote after the request arrived,
  which is a write for each read. With a very large `--direct-reads` no server asks a peer, but the reads of an index then grow with the fleet.
- **Test:** `TestServerThatMovesToACopyAcknowledgesNothing` in `replica` and `TestPeerOnACopyConfirmsNothing` in `confirm` are expected to
  fail. `TestPeerOnACopyIsSoonFoundOut` in `confirm` holds the bound.
