# When the committer begins a record

Topic: the log.

This stands for entries that go record first. Since 2027-01-05 [small pushes are written beside their swap](one-write.md).

## The problem

A push waits for a record to begin, for its write, for the swap in flight to end, and for its own swap. With 30 ms
writes that is 60 ms at best. The first committer began a record every 10 ms, on the guess that more records in flight
must mean less waiting. It wrote about 90 records a second, and every copy had to receive and decode each one.

## What was tried

Commit `103c675` has five pacings and a test that runs the real committer on a fake clock: 30,000 Poisson
arrivals at 250 a second, and writes of 30 ms with a log-normal spread.

    go test ./internal/log/commit -run Pacing -v

Commit time in ms, as p50 / p99:

| pacing | spread 2% | spread 10% | spread 30% | records a second |
|---|---|---|---|---|
| record and swap in turns | 90 / 120 | 90 / 127 | 94 / 157 | 16 |
| one record at a time, unrelated to swaps | 85 / 113 | 84 / 113 | 88 / 139 | 33 |
| staggered, three to a write | 80 / 98 | 80 / 103 | 84 / 134 | 98 |
| **in step: a record begins with each swap** | 76 / 91 | 78 / 100 | 87 / 140 | 33 |
| in step, and one more between | 80 / 101 | 81 / 107 | 86 / 139 | 64 |

## What was chosen

In step. The guess was wrong: only the last record to begin before a swap matters, and staggering makes that one begin
5 ms too early on average. Adding a record between the steps makes things worse, because it is ready first and starts
the swap without the fuller one. With very uneven writes staggering is 3 to 6 ms ahead, for three times the writes.

Writing the record and the swap at the same time would save a whole write. But the index could then name a record that
does not exist, and every reader would have to settle that. It breaks the rule that the swap alone commits, so it was
not built.
