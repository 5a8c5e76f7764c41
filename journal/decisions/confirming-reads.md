# Which requests read the index

Topic: the log.

## The problem

Each confirming read costs the loop 10 ms, and is most of the storage bill. The floor allows three: one for the push's
listing and two for the fetch. Stock Git makes seven or eight requests, so which of them need one?

## The fetch's first request: no read

Git asks without its token first, and waits to be challenged. Since a repository can be public, the first version read
the index before it refused. The benchmark sends that request as Git does, and showed a fetch taking three reads.

The index now has one bit, set when any entry proposes public reading, and a caller without a token is refused from an
index that is up to a second old. A "yes" is still checked against the snapshot that is served. The API waits out that
second when it makes a repository public, so nobody sees the old answer after the change is acknowledged.

Reference load, 30 s, three runs each in turn, on a quiet 32-core machine:

| | fetch p50 ms | loop p50 ms | loop p99 ms | storage requests/s |
|---|---|---|---|---|
| `baseline` | 41.6, 42.1, 41.2 | 139, 140, 136 | 203, 222, 211 | 1,070, 1,070, 1,064 |
| `28b931c` | 29.4, 28.8, 29.1 | 128, 127, 127 | 201, 183, 205 | 864, 856, 860 |

## The push itself: a read, after all

The log judges a push, so it can be checked against an old snapshot, and at first it was. The independent fault check
then found two pushes, posted 6 and 12 ms after storage began to hang, that were broken off after 12 s with an unknown
outcome. The promise is a plain refusal. Once an entry has left its receiver it can no longer be refused, so only a read
before then can keep that promise.

Options:

1. Say in the documents that a push in the first second of an outage may end unknown, and loosen the check to match.
2. Shrink the second to 50 ms. Both failing pushes were inside that too.
3. Forward the entry at once but *held*, and release it when the read returns, so that the read hides behind the record's
   write. It takes a second call for each push, and one slow receiver would delay its whole batch. Reasoned, not built.
4. Read first.

We chose 4. It gives back the 10 ms that the first change gained, and is why the loop makes four reads where the floor
has three. It also removed a retry path from the receiver. A form of option 3 [was built later](foretelling.md), and won them back.

## Sharing reads

A request may only use a read that was sent after it arrived. Waiting for the read in flight to end before sending the
next would cost half a read on average, so reads overlap, at least 3 ms apart. An answer also serves every request that
waits on an earlier read, which on a busy server hides a slow one for free.
In a large fleet, servers also [share reads with each other](shared-reads.md).
