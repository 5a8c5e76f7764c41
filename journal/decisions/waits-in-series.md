# Which of the loop's waits can be hidden

Topic: the log.

2027-01-10. **A fetch's pack is now made beside its read. All five reads stay in series,** since every way to drop one weakens a promise.

## The problem

[At full size](../measurements/where-the-time-goes.md) the loop's median is 213 ms, for a target of 180. It is five confirming reads of 13 to 17 ms, a swap and a half, and twelve round trips of the client.
One loop in a hundred adds 1 to 3 MiB, and those are most of the p99.

The figures below are of 20 servers with TLS and the defaults, the store and the generator, on five cores of a shared machine. The generator added 3 ms to each round trip, and sent 40 pushes a second with `--field --quiet --steady`.
The variants took turns every 2 s within one run, and the times are from the access logs, less waits for the client.

## Built: a pack beside its read

The fetch's second read can only find a reason to refuse, a want that the replica lacks, or a new tag. So the pack is drafted from the replica as it is, into a writer that passes nothing on until the read has upheld it.

| what could differ | why it does not |
|---|---|
| The token, a suspension, a deletion, a repository that is no longer public, a hold, an outage | The confirmed snapshot passes the same door, after the same read. Its error ends the draft. |
| The replica rests on a peer's word, or on an abandoned log | The confirmed state must continue it. |
| An object has been purged or collected | That closes the generation, which must be the same. The packs go later in the new one, so no draft is begun while any is condemned. |
| A want was pushed a moment ago | The draft looks for each want first. If one is missing, the answer is made from the confirmed snapshot, with no further read. |
| `include-tag`, or `deepen-not` | The tags' version must be the same. A shallow fetch is not drafted, and it may also log a base. |
| A have was pushed a moment ago | It is not acknowledged. The pack is still right, though it may be larger or come a round later. |

| the fetch's POST, ms | count | p50 | p90 | p99 | mean |
|---|--:|--:|--:|--:|--:|
| small, before | 1,010 | 12.7 | 15.9 | 23.3 | 13.4 |
| small, drafted | 908 | 11.6 | 13.4 | 20.9 | 12.1 |
| large, before | 52 | 24.0 | 65.8 | | 31.6 |
| large, drafted | 39 | 17.1 | 33.1 | | 21.0 |

It hides as much planning as there is, up to one read. That is 1.7 ms here, and at full size it was 8 on average. It costs a goroutine, and a wasted draft when a tag has just changed. It saves no read.

An independent study then turned it on and off on the 400 servers, among 11 other changes, for 46,000 loops a side. The POST's median went from 25 ms to 20, and its p90 from 102 to 82. The loop's median went from 276 to 273, which is within the noise. The hosts withheld about 15% of the processors, so it says nothing of the p99.

`internal/server/early_test.go` holds the read while another server deletes, purges, hides or tags. Each of these made one of its tests fail: ignoring the generation, the condemned packs, the tags, or a missing want.

A dry run that only warms the caches would have needed no argument, but computes twice. A draft into a buffer would have planned a large fetch twice.

## Not built

These are reasoned, and none was timed.

| idea | would save | why not |
|---|---|---|
| The POST's read runs beside the commit. | 12 ms | It already runs beside the checks. Beyond them, a push that is posted in an outage's first moments ends unknown, and the rule `prompt-refusal` wants a refusal. [That was seen twice.](confirming-reads.md) Holding the entry at the committer gains nothing, since it may join no swap that begins before the read has ended. |
| The push's listing uses the redirect's read, once, on the same connection and within a second. | 16 ms and a read | Git prints the sealed URL, and a command that is given it sends the same two requests as one that follows the redirect. Behind a proxy that pools connections and sets no header, only a clock then stands between it and a stale listing. |
| The same, with a redirect to `/~SEAL%2Finfo/refs`. Git keeps that spelling, but adds a slash to any URL that it is given, so no command can begin with it. | the same | This one is exact. But [some proxies refuse `%2F`](../bugs/fixed/helper-push-has-no-position.md), and not all of them set a header. With no slash at all, rules on paths and older servers miss the request. Clients that imitate Git cut `/info/refs` off the URL. |
| The redirect takes the replica's position. A listing that finds a change since then which would refuse the push logs a marker, and says so by a capability that Git echoes. | 15 ms and a read | This can be exact too, since a replayed listing cannot make an old POST echo it. But it must foresee every refusal that rests on the position, those of landings and copies included. It is a new protocol, for a round that adds none. |
| The redirect asks the committer for its head. | 11 ms and a read | A rival's swap makes that stale, which [refuses honest pushes](redirect-at-once.md). Each new committer would have to wait out a lease. |
| The redirect is answered at once, and its challenge waits for the read. | 3 ms | On a busy log the position has nearly always moved, and a second redirect costs as much. |
| A read begins with the challenge, the capabilities or the handshake. | 3 to 6 ms | The next request on a pooled connection can be a later command's. That is what `--own-connections` is for. |

## The client's round trips

There is none to spare. Git 2.39 and 2.56 each made one connection for a command, with TLS 1.3, and kept it through the redirect and the challenge. The trace of 2.56 shows one hello, and neither sent `Expect`.
A push is four requests, and so is a fetch. If the capabilities needed no token, the challenge would only move to the listing. A push of over 1 MiB adds Git's probe, which reads nothing.

## A large loop

It took 299 ms at the median, where a small one took 166.

| of the difference, mean ms | | could it go? |
|---|--:|---|
| the client reads 2 MiB at 35 MB a second | 57 | No. |
| the upload | 57 | 30 is the store's latency, and 23 its 90 MB a second. The file is the checks' output, a part must have 5 MiB, and no swap may begin until it has ended. |
| the probe, the body and the checks, beyond the read that they hide | 8 | The profile is flat: two SHA-1s, a SHA-256 and copies. |
| the look for the pack after the swap | 8 | Half of it: see below. |
| the fetching server's wait for the bytes | 0 to 8 | It is mostly hidden. |

**We had guessed that the fetching server reads block after block. It does not.** The commit and its trees ride in the entry. As the listing arrives, the server asks the bucket for all the stripes side by side, and they take 22 ms, while two reads of the index take 25.
A stripe that needs a new connection to the store took about 33. Asking the receiver would save no more than that difference, and needs its name in the log.

Three smaller changes were built in the commit "fetch: try three ways to hide more of a large push's waits", and removed in the next. Each row has about 100 requests.

| change | before; after | |
|---|---|---|
| The pack's last block is read apart. | waits for files: 7.7; 10.0 ms | Nothing needs that block first, and it takes one more connection. |
| The listing sends for the pack again after its read. | 7.7; 8.2 | In the requests that we traced, the first try had already found the push. Its turns also had the run's slowest fetches, which we did not explain. |
| The receiver's own read is timed for two thirds of the swap, so that the look ends with it. | from the committer's answer to the verdict: 8.3; 3.8 | It rests on the stand-in's landing a write in the first half of its time, and upsets the estimate of the feed's lag. That was not worth 1.5% of one loop in a hundred. |
