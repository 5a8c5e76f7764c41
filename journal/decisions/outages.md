# One place that gives up on storage

Topic: the log.

2027-01-04. This decision stands.

## The problem

Git never retries, so a request should wait out a storage outage of up to 5 s. In a longer one it should end with a plain
message within 15 s. Neither held. Six attempts at a call took under a second against a store that refused connections, so
an outage of 3 s failed pushes. And a fault check had seen 27 requests, under way when storage went, take 16 to 24 s.

One cause was that only some waits had a limit: 8 s for a read of the index, 12 s for a verdict. A request that
had read the index next waited for its copy to catch up, or for a pack. That work belongs to the copy, not the request,
and had no deadline. Against a silent store its six attempts waited 1 + 2 + 4 + 8 + 16 + 32 s. That fits the finding that
requests under way were late, and that most ended just when storage came back. The histories of those 27 were not read
again; the cause was reproduced by making storage silent just after the index had been read:

| request | before | now |
|---|---|---|
| a clone that needs the log's records | 64 s | 9 s |
| a clone that needs a pack | over 70 s | 9 s |
| an LFS upload | over 70 s | 10 s |
| a request that starts in the outage | 10 s | 9 s |

## Options

Only the last was built.

- **A timeout on each wait.** That is what there was. Waits add up, each new one must remember its own, and a deadline
  cannot tell a large transfer from a dead one.
- **Cancel every request once storage is down.** Simple, but it cuts off a clone that is being sent from the local disk
  and needs nothing more.
- **Know since when storage has not answered, and end the waits that depend on it.**

## What was chosen

`bucket.Monitor` wraps the bucket. While any request is open and storage has said nothing for 2 s, it pings twice a second ([now once](spare-requests.md)).
After 9 s of silence storage is down. Every call then ends, as does every wait for a copy to change, for a large blob and
for a place in a lane. New calls are held back, so the store gets only the pings. Each new wait has 2 s for an answer to
come, so the first request after an outage succeeds, and a request that falls back twice still ends in time. Time is counted
in ticks, so a server that was paused does not blame the store.

The S3 client retries a call until it has made no progress for 9 s, or 12 s for a large one. That covers what the monitor
cannot see: one hung connection, or a fault of one key. Progress is getting further than any earlier attempt. The first half
second of an upload does not count, since buffers take that even if the store is gone. `TCP_NOTSENT_LOWAT` keeps those
buffers small, so that a slow link does not look silent while they drain.

Four timeouts and the polling that watched long transfers were deleted. One of them gave the request without a token, with
which Git begins, 2 s before it was told to send one. That failed readers of public repositories in any longer outage. It
now waits like any other, and is told that storage is unreachable, which ends Git's attempt after one wait and not two.

## A second cause

The history of a fault check of the new code still had requests that took up to 25 s, which no rule judged. All had gone to
one of two servers that were restarted during the outage. A server listened at once but accepted nothing until it had probed
storage, so requests lay in the kernel's queue. It now accepts from the start, and holds requests under the same monitor.
Which of the two causes was behind each of the 27 is not known. With the same faults afterwards, the slowest of 31,667
operations, readers that are slow on purpose aside, took 9.8 s:

    kedge-lab torture --kedge bin/kedge --seed 14 --duration 150s --teams 8 --rate 250 --bulk 1 --assets 1 --gap 5s \
        --only cut-off,cut-off-committer,cut-off-all,restart-store,flaky-storage-for-all,storage-errors,wipe-stopped

## Limits

A store that takes more than 4 s to begin every answer counts as out. The 12 s for a verdict remain, because a push can
also fail to commit for reasons other than an outage.

    go test ./internal/bucket -run 'Outage|KeyIsOut|Pings|SlowTransfer'
    go test ./lab/e2e -run Outage
