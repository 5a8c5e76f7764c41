# Where the slow loops' time goes, and one place that hedges

Topic: the log.

2027-01-05. This stands. It follows [one write](../decisions/one-write.md), whose targets had never been measured at the reference size.

## How we looked

A throwaway build timed each step in the client and in the servers, on a quiet machine of 32 cores, with 100,000 files. Before any change:

| p50 / p99, ms | push's listing | push | of which the commit | fetch's listing | fetch | the loop |
|---|--:|--:|--:|--:|--:|--:|
| small loops | 16 / 34 | 68 / 104 | 53 / 95 | 17 / 36 | 15 / 29 | 120 / 183 |
| large loops | the same | 127 / 192 | 51 / 84 | the same | 23 / 156 | 199 / 391 |

A large push spent 10 ms arriving, 16 being checked, and 44 being uploaded, of which 30 are the store's. The client took 7 to make it.
The slow small loops came in the bursts, when the machine was 80 to 95% busy, mostly with clones.

**The floor is 85 ms, not 75.** A loop makes four reads of the index, and the target counted three. The fourth is the push's own: a push that
arrives during an outage must be refused, and [once its entry has left it cannot be](../decisions/confirming-reads.md). We looked for a way to hide that read behind the wait for
the swap in flight, and there is none. Only a call that was sent after the push arrived shows that storage is there, so no swap that begins within 10 ms can carry it.
On the slow store the floor is 178 ms.

## What was changed

| cause | change |
|---|---|
| In a burst the pushes of one swap overflow the index's 64 KiB, and the last to arrive waited for a second write. | The smallest are carried first. |
| A record that is begun with a swap ends after it as often as not, and then missed the next swap by a fraction of a millisecond. | That swap waits for it, for up to an eighth of a write. |
| Only swaps and carried records were hedged, with no bound. | `bucket/hedge.go`, below. |
| A paused committer was left after 350 to 450 ms, and one that had lost only its storage after 2 s. | A server that forwards steadily leaves after 180 ms, without taking it for dead. A busy committer that hears nothing from the bucket for as long hands its pushes back. |
| A push of one large blob took eight workers. Seven were idle, but flow control counted them, so it held all of a small server's processors. | Workers are counted by the largest entry. |
| With TLS a body waited for a processor after every 16 KiB. | It waits after every 128. |
| Package `http` cuts each write of a clone in two, and TLS cuts it in five. Sockets were half of a clone's CPU. | Long answers are corked. In a small program that also read each byte, 100 MB in TLS's pieces took 105 ms of CPU before and 70 after. |
| A snapshot pack that was made during a load stayed 20,000 objects stale behind merges, and tripled each clone's CPU. | It has a lane of its own. Making one still takes 15 to 35 s of one processor, so **the first half minute after a load is still slow.** |

[The figures](../measurements/earlier-builds.md#the-first-build-of-format-5) have both builds in turn. Other work landed between the two, and we did not measure these changes one by one. Together they took the p99 from 224 ms to 178,
by the medians, and the slowest loop beside a paused committer from 639 to 452. The median did not move. The fast store's p99 was worse in all three pairs, by 2 to 33 ms, and we do not know why: each run held only one burst.

## Hedging

One type under the `Monitor` learns the usual time of each kind of call, by operation and size. A caller asks for hedging through its context, and only those of
a busy repository do. A kind earns one twin for every 16 calls and can save four, so an overloaded store gets a sixteenth more at worst.

- A read's twin is sent after the read, so it is as fresh. A server hedges reads of an index only while its share of those has room. On a busier one the next read does the job.
- A swap's twin reads the index after any failure, since Ceph answers the loser of a race with a plain error.
  It also reads first, since a late swap has often landed. In the first build (`5c5760e`) it did not, and a call was overdue at one and a half times the usual. On eight simulated servers with
  the slow store and no bursts, that gave a p99 of 327 and 337 ms, as before hedging moved. Reading first, at a quarter late or four times the usual spread, gave 283 and 301. If slow writes land only after that read, nothing is gained.
- A write's twin may land after its file has been swept. The model now has a second sweep, which must find that file. Its planted mistake is a sweep that lists each generation once.
  For this reason nothing is hedged whose key can have other bytes.

## What was not built

**Uploading a pack while it arrives.** S3 needs an object's length before its first byte, unless it comes in parts of 5 MiB, and Git does not give the length of a push of over 1 MiB.
So for a push of 1 to 3 MiB the most that could overlap is the check, about 12 ms, and that needs the stored pack's length before its objects are known. Over plain HTTP the request's
signature needs all of its bytes too. We made the cheap overlaps instead: the trailer is hashed during the arrival, and the link during the upload.

**Keeping such packs in memory** would save about 3 ms, but would take them out of reach of the checks that damage temporary files.

**Fewer allocations, and cheaper handshakes.** The 26% and 9% were out of date. In the field, marking is now 2.4% of a server's CPU, small allocations about 6%, and handshakes 3.4%.
Without the field, clones are 39%, Go's scheduler 14% and upkeep 3%. Nothing else is over 5%.

## Reading the index through a peer

At the reference load eight servers want about 1,000 reads of the index a second, which is [all that they may have](../decisions/shared-reads.md). So the busiest ask a peer, which takes 3 ms more, and up to 10 in
a burst. That is the largest cost that is left. With `--direct-reads 4000` the loop's p50 fell from 119 ms to 110, and the small loops' p99 to 150, in one run of 20 s.
The default stays, since the limit is a promise. On paper, equal shares with longer gaps gain nothing, and a reader that reads every millisecond gains 6 ms in a burst for a quarter of a core. Neither was built.
