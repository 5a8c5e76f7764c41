# A sender seals a parcel once, and withdraws no call

Topic: the log.

2027-01-10. This stands. It adds to [receivers' records](receivers-write-records.md) and [waiting by progress](progress.md).

## The problem

Each proposal had its own failover, and joined a new shared call for each committer that it tried. So a failover wrote every record again. And leaving a committer withdrew the call, though it was often only late.

## Racing commits

On a slow store, commits that were pushed directly beat every stack.
