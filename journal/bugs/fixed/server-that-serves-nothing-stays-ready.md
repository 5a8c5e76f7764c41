# A server that could serve nothing stayed ready

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `server-that-serves-nothing-stays-ready.py`.
- **Showed:** One server's reads under `data/` or `index/` failed. It stood aside, and answered 503 after 12 s for as long as the fault lasted, while `/readyz` said 200. With its writes failing, it refused every push that had a pack of its own.
- **Cause:** Readiness took any one answer from the store as proof, and did not ask whether the server had [stood aside](server-that-cannot-write-keeps-every-fork.md).
- **Fix:** One that stands aside fails `/readyz` while most of its peers are fit for work. Only those count that could take its clients: the near ones, or a remote server's own zone.
  The first form counted remote peers as unfit, since they are not ranked. Another check found that, with `remote-peers-keep-a-broken-server-ready.py`.
- **Not chosen:** To fail it whenever it stands aside. A few sound servers would then get all the reads, which the others may still serve, and the death of those few would leave none ready.
- **Cost:** Once the store serves it again, it is ready only at its next trial, within about 12 s. Where half of the servers or more are failing, they stay ready, and so does the only server of a site.
- **Test:** `TestServerThatStandsAsideIsReadyOnlyIfTooFewOthersWouldBe` in `server`, and `TestOnlyPeersThatCouldTakeItsClientsCountForAServer` in `cluster`.
