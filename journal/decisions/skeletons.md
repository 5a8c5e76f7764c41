# Most copies leave large blobs in the bucket

Topic: storage and the cluster (replaced).

Replaced by [one cache](one-cache.md).

## The problem

On 400 servers each copy received 11 MB a second, and the fleet over 4 GB. Nine tenths of it was large blobs: once as
they were pushed, again as [freight](freight.md), and again whenever a collection kept them. A follower spent half its
CPU on that, and the only long run [stalled twice](spreading.md#a-second-round) as such packs went out. Two rounds of
pacing had treated the symptom. But a large blob on a short-lived branch is fetched through one server or two. The other
398 downloaded it three times and never read it.

## Options

1. **Set freight apart at the push, and never rewrite it.** Reasoned, not built. That is 200,000 packs a day, so they
   must be joined in the end, and every copy still takes each byte at least once.
2. **Have copies assemble freight packs from what they hold.** Built in `c31f0e6`. It halved the traffic, but it is a
   copy repacking, which the rules forbid.
3. **Leave the whole pack pending until a lookup misses.** Reasoned, not built. A miss does not say which pack is
   wanted. And a pushed pack also holds the commit and trees, on which the branch's next pushes lean, through any server.
4. **Hold everything but the large blobs' bytes.** Built in `96c5a5a`, and kept.

A stored pack now begins with its large blobs. The rest of it, the *skeleton*, is the small entries and the index, and
rides in the log. So every lookup, walk and push check is answered as before. All bytes of a pack were already read
through one function, `Object.Entry`, and that now *hauls* an absent one from the bucket. Nothing that chooses objects
had to change.

- **The first three copies download everything.** The primary needs the bytes to repack, and a cluster of three behaves as
  it did. Any other copy can still be primary; it hauls what it lacks.
- **A listing starts the haul** for a branch that has just had a large push, two reads of the index before the fetch needs it.
- **A pack that has been hauled twice over is downloaded after all,** through the tree. Once would be the textbook rule,
  but a single clone or collection reaches that with its last blob.
- **A push of 16 MiB or more has no skeleton,** and goes to every copy at once. It is more likely to be history.

## Results

`kedge-lab bench --start … --scale reference --tier reference --dev-arg=--retain=1m --duration 40s` on one machine of 32
cores, once each, `4e0ebc2` against `59328f3`. The first pair adds `--servers 80 --followers 20 --even-servers --files
10000 --commits 5000 --refs 200000`; the host was short of CPU in its first run.

| | before | after |
|---|---|---|
| 80 servers: loop p99 | 754 ms | 183 ms |
| 80 servers: cores in all; the median follower's | 11.5; 0.123 | 6.8; 0.041 |
| 8 servers: loop p99; p50 of the large loops | 178 ms; 169 ms | 176 ms; 171 ms |
| 8 servers: cores | 3.94 | 3.94 |

At 120 servers a copy received about 1.1 MB a second. The bucket serves about the same bytes as before, since a waiting
request already took a large push from there. [400 servers](../measurements/fleet.md) then ran five minutes with no failure.

**A wrong guess:** downloads were a tenth of the CPU of 8 servers, so we expected a gain there too. That pair showed none.
Later runs took 3.3 to 3.7 cores against 3.6 to 3.9 before, which is within what hosts differ by.

## The price

A snapshot used to pin all its bytes, and now it does not.

- If storage fails in mid-answer, an answer that needs a blob is retried for 8 s, and then ends with an error.
- If the pack is repacked and swept under a slow request, the blob is looked up again in the present packs. We first
  assumed that it would still be stored whole there. It need not be, if two pushes raced to bring it, so it may have to be rebuilt from a delta.
- A live blob can be a delta on freight that is garbage. A review found that a slow request for it then failed, and that
  `verify` reported damage, after 9,000 simulated schedules had not. It is now read again from the present packs.
- A hauled blob is in memory until its client has read it. The same review found no bound on that. There is now one of 512
  MiB, which slow clients can fill, and further hauls then fail.
- If the retention window ends while the answer is being sent, and the blob is collected, the client is told so. The fault
  check found that it was first told only to try again.
- Blobs are hauled one after another, so a copy's first clone of many large files runs at the speed of one stream from the
  bucket. That has not been measured. `--full-copies` brings back the old behaviour.

What a collection rescues is not set apart, and neither is a fold with under 16 MiB of freight. Those still go to all.
