# The storage client: cheap reads, single swaps, and a probe that catches a bad store

Topic: storage and the cluster.

Figures are from a 32-core machine that was busy with other work, against `kedge store` in its own process.

## Reads go past the SDK's middleware

Every Git request waits for a conditional GET of the index, so a server sends on the order of a thousand a second, and
most are answered 304. A profile showed no single hot spot: the SDK builds its middleware stack anew for each call, and
29% of the time was in allocation.

    KEDGE_TEST_BUCKET=http://127.0.0.1:7400/b go test ./internal/bucket -run none -bench Unchanged -cpu 4 -count 3

| a GET answered 304 | client CPU, µs | allocations | bytes |
|---|---|---|---|
| `s3.Client.GetObject`, checksums and retries off (commit 2da2c41) | 183-187 | 433 | 31,400 |
| the same, asking for ten more steps to be removed from the stack (not kept) | 157-206 | 381 | 27,400 |
| `net/http` with the SDK's endpoint rules, credentials and signer | 68-72 | 98 | 7,900 |

The first guess was that trimming the stack would do. It does not, since steps are built before they can be removed.
So `Get` and `ReadAt` sign their own requests, and everything else, being rare or slow anyway, uses the SDK's client.
versitygw checks these signatures in the conformance suite, odd characters in keys included. The price is that S3's
directory buckets, which sign differently, do not work; their listings are unordered, which rules them out already.

## A swap is one request

Three things could repeat it: the SDK's retryer (which `AWS_MAX_ATTEMPTS` can turn back on), a redirect, and Go's HTTP/2
client. All three are off, and `TestSwapIsOneRequest` counts requests at the store under each kind of fault. Other calls
are retried by our own loop. It gives up on an attempt when no byte has moved for a second, doubling that each time,
because no one deadline suits both a 304 and a 16 MiB part. [When it gives up altogether](outages.md) was decided later.

## The probe needs many small races

versitygw 1.7.0 passes every sequential check of conditional writes, and lets several racers win. We ran the probe
against it (`TestProbeCatchesRacyVersity` says how), eight racers a race:

| probe | caught it |
|---|---|
| 4 races, 26-byte bodies (commit 2da2c41) | 76 and 80 times of 100 |
| 4 races, 16 KiB bodies | 10 of 100 |
| 32 races, 26-byte bodies | 100 of 100 |
| as many races as fit in 300 ms, from 4 to 32 | 200 of 200 |

We expected larger bodies to widen the window between check and write. They hid the flaw instead. The time budget keeps
the probe cheap on a slow store, at the cost of fewer races there: at 30 ms writes one probe took 0.38 s, and 400 at once
took 0.9 s and 15,600 requests.

## Connections after a stall

With 320 servers the stand-in ran out of its 20,000 open files, which is 62 for each. We suspected idle connections, and
counted the store's files each second with `kedge dev --servers 8` under `kedge-lab bench --pushes 250 --reads 250`,
stopping the store for 3 s with SIGSTOP.

| | steady | for 15 s after the stall |
|---|---|---|
| before | 65 to 90 | 607 |
| after | 68 to 88 | 200 |

Idle connections were only what kept the count up. What raised it was the reads of the index: while none was answered, a
new one left every 3 ms, each on a new connection, and a store that is short of files stalls the more. Now the gap doubles
once 12 are unanswered, a server keeps at most 32 idle connections, and the stand-in closes one that has been idle for
20 s. Neither bound is reached in the steady state. Peers hold none of the store's files, and were left alone. The run
with 320 servers has not been repeated.
