# Strangers and readers used up others' places, the bucket's bytes, and the disk for uploads

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Known from an earlier round.
- **Showed:** Idle streams kept clones and pushes out, and with one token filled every watcher's place. A request for an LFS
  object's last byte read all of it. A cold server spooled 256 MiB of a reader's junk.
- **Cause:** What an idle request held could not be taken back, a resumed download was hashed from its start, and a relay needed
  the whole body.
- **Fix:** With [flow control](../../decisions/flow-control.md) the largest account gives way. A resumed download reads only what it sends.
  [Nothing is relayed](../../decisions/no-relays.md).
- **Test:** `TestFullRoomDropsFromTheLargestAccount` in `internal/server/flow`, `TestResumedDownloadReadsOnlyWhatItSends` in
  `internal/server/lfs`, `TestColdServerKeepsLittleOfAReadersRequest` in `lab/e2e`, and `TestTheServerWithstandsEveryAttack` in
  `lab/abuse`.
