# A stalled or full disk hung a server, and its peers went on giving it work

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check, with `stalled-disk-hangs-reads.sh`. Another added `gc-hangs-behind-a-stalled-primary.sh`.
- **Showed:** Within 10 s of a stall, every read of an index hung, and so did `/metrics` and `/readyz`. Each push through a peer waited 2 s. A `gc` or a purge through a healthy server hung if the primary's disk was stalled, and failed at every repeat if that was full.
- **Cause:** The fence wrote its file while it held the lock that each read of an index takes. The disk's probe had no limit. And only a fault of the bucket took a server out of the rankings.
- **Fix:** One goroutine writes that file, and nothing waits for it. A probe that has run for 8 s is a fault. A server tests its disk every 3 s, and leaves the rankings while that would fail `/readyz`. A job that was relayed to it then runs where it was asked.
- **Test:** `TestStalledWriteOfWhatWasSeenHoldsUpNoRequest`, `TestProbeReportsAStalledDiskWithoutWaitingForIt` and `TestServerWhoseDiskTakesNoFileIsGivenNoWork`.
- **Cost:** An idle server writes and removes 4 KiB every 3 s. If every disk fails at once, each server commits for itself, as when they cannot reach each other.
