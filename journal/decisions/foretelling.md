# Writing a push's record before the push is submitted

Topic: the log (replaced).

Replaced on 2027-01-05: [the record and the swap are now written at once](one-write.md).

## The problem

The loop took 133 ms at the median against a floor of 90, and its p99 was set by the 1% of pushes that carry
megabytes, which took 210. Two waits came before the record's write could begin. Every push
[reads the index first](confirming-reads.md), so that it can still be refused if storage is gone: 12 ms. A large one
also uploads its pack: 35 to 40 ms. Neither may simply overlap the commit, because an entry that has been submitted can
no longer be refused, and must not name a pack that is not there.

## Options

1. **The receiver writes its own record,** and sends the committer only its name. That write is itself the proof of
   storage, so this is the floor's design. But it makes 250 records a second where there are 32, which more than doubles
   the storage bill, and every copy must take in each one. Reasoned, not built.
2. **Hold the entry, and release it with a second call.** The record is written meanwhile. If a release is late, the
   record cannot be linked, and everyone in it waits for another. Releases are late just when the machine is busy, which
   is the tail that we wanted to shorten, and a client that hangs up at the right moment could spoil every batch.
   Reasoned, not built.
3. **The same, but the index can skip an entry of a record.** A late push then costs only itself. Built.

## How it works

The receiver checks the push against the copy as it is, *foretells* it to the committer, waits for its read and its
upload, and submits it as before. The committer writes a foretold push into the next record. If the same bytes have been
submitted by the time that record is linked, they are in the log. If not, the index names them as skipped.

So safety needs one sentence: only a submitted entry enters the log. The first call may be lost, late or doubled. A
quiet repository does not use it, and so makes no more requests than before.

## Results

`bench --scale reference --tier reference --warm-up 13s --duration 30s`, in turn, on a quiet 32-core machine:

| | before (`1ea8ad8`) | after (`1517aa8`) |
|---|---|---|
| loop p50, ms | 135, 133, 132 | 120, 121, 120 |
| loop p99, ms | 224, 189, 180 | 175, 166, 166 |
| p50 of the large loops, ms | 245, 207, 213 | 166, 169, 164 |
| server cores | 4.10, 3.59, 3.57 | 3.76, 3.89, 3.60 |
| storage requests a second | 936, 928, 942 | 945, 934, 939 |

The price is a second peer call for each push, which is lost in the noise of these runs. A server has at most four under
way, so under overload most pushes go without.

## What went wrong on the way

- **A refusal from a stale copy.** A push that names a missing object must be checked again once the read has come. If
  that wait failed, the code asked a second time, succeeded, and passed on the first refusal as confirmed. The
  simulation found it in 3 of its first 100 seeds. It is now a planted bug, as is linking a record whole.
- **A spin.** A skipped push tried again for four writes' time. On a store that answers at once, that was without end.
  It now gets three records.
- **A stamp that aged.** The entry's id was taken before a long upload, not after, and could be void by then. A review
  found it.
- **A wait with no end.** A push that needed a pack which was still on its way waited for that, although its read had
  failed, and was refused after 18 s. The fault check found it.
