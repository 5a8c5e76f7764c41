# The loop near its floor

Topic: the log.

[A later entry](what-the-loop-costs.md) has newer figures, and replaces the rule for the pause.

## The problem

With [one way to commit](one-way-to-commit.md), the loop took 132 ms at the median, where four reads, one write and half a swap's wait come to 85.
We timed every wait, in the generator and in 8 servers. These are medians in ms, at the reference rates without clones. The first column is from 5 overloaded cores,
so it shows causes and is no baseline. The second is from 32 quiet ones.

| | before | after | floor |
|---|--:|--:|--:|
| the listing | 16.6 | 15.7 | 10 |
| the POST | 84.5 | 67.2 | 55 |
| of that: from one swap to the next, mean | 46.3 | 39.0 | 30 |
| of that: the receiver's own read, mean | 5.6 | 0.3 | 0 |
| the fetch's three requests | 32.2 | 31.0 | 20 |
| a confirming read, as a request sees it | 13.7 | 13.3 | 10 |
| the loop | 136 | 117 | 85 |
| a large push, from its upload's end to its verdict | 165 | 94 | 85 |

## What each change gains

By the simulation's fake clock, with 250 loops a second, of which one in a hundred has a pack of its own. Each row has every change but one.
Two runs with all of them differed by 0.1 ms at the median, and by 1 at p99.

| 8 servers, 40 s | small loops: p50 | p99 | large: p50 | requests a second | MB written |
|---|--:|--:|--:|--:|--:|
| all | 98.0 | 161 | 188 | 983 | 209 |
| but for the receiver's read being timed to end with the swap | 100.1 | 156 | 194 | 941 | 208 |
| but for a gap of 1 ms, and not 3, before a call to a small fleet's root | 98.8 | 161 | 192 | 994 | 209 |
| but for skipping the wait to let a record go, while eight entries wait | 102.4 | 166 | 191 | 958 | 185 |
| but for waiting for the read-back of a file | 97.2 | 161 | 210 | 990 | 211 |
| but for the entry naming the tag of its pack's write | 98.2 | 170 | 200 | 988 | 209 |

| 400 servers, one with 13% of the requests, 4 s | small loops: p50 | p99 | requests a second |
|---|--:|--:|--:|
| all | 108.6 | 170 | 917 |
| but for the timed read | 118.3 | 183 | 874 |
| but for proposers needing no share of reads, below 1,000 entries a second | 116.7 | 309 | 858 |

Three changes were not timed alone:

- **A receiver warns a quiet log's committer** as the POST arrives, so its two reads overlap the receiver's. In a trace the verdict then came 35 ms after the entry left.
- **The index may have 512 KiB,** and not 256. In bursts it had reached 221, and whatever does not fit waits for two more swaps. Its header's bound is unchanged.
- **A committer whose ping is late is passed over by every push** of that server. Before, for 450 ms after a pause, each waited its own 180.
  A feed whose parent has died is also taken up at once, and not after 500 ms.

## What still misses, and why

- **Reads: 9 ms.** A fleet may read an index 1,000 times a second, and the reference load wants 1,170. So three reads in five go through the root, which takes 13.7 ms and not 10.9.
- **Swaps: 5 ms.** The pause that lets a record go keeps `TestFleet` under its ceiling of bytes.
- **HTTP: 10 ms,** for five requests on two new connections.
- **Large loops take 233 ms,** and are one in a hundred, so they are the p99. The generator takes 8 to make the pack, the checks 23, the upload 42, and settling and committing 94.
  With no checks and no transfer they would still take 155. Only an upload beside the checks could save more, and at most 23.
- **A quiet push takes 85 ms,** of which Git takes 29, and two reads and a write 56. **A first push takes 115:** the two reads that find no index, and the swap that makes one, are each followed by a check that the store is still ours.

Real Git's loop, of a push and a fetch of one small commit through three otherwise idle servers, behind relays that add a round trip. Medians of 11, in ms, three runs in turn on 5 cores:

| round trip | before | after |
|---|---|---|
| 1 ms | 153, 154, 157 | 144, 147, 148 |
| 30 ms | 415, 415, 418 | 405, 405, 408 |

The difference is nine round trips.

## With real servers

Eight servers, the store and the generator on 32 cores, from which the host took some. No request failed. The first two rows ran in turn.

    kedge-lab bench --cluster DIR/cluster.json --scale reference --seed 1 --commits 10000 --refs 20000 --late-share 0 --git-loops 0 \
        --full-clone-every 0 --unshallow-every 0 --tier reference --warm-up 7s --duration 10s

| ms | loop p50 | p99 | small loops' p99 | server cores |
|---|---|---|---|---|
| before, abd8f0d4 | 158, 153, 149 | 440, 415, 276 | 372, 391, 257 | 13.0, 12.6, 13.2 |
| after | 136, 132, 126 | 323, 235, 228 | 305, 217, 176 | 13.8, 6.3, 6.0 |
| after, without `--own-connections` | 146 | 228 | 213 | 6.4 |
| after, `--tier fast` | 58 | 116 | 108 | 8.4 |
| after, `--tier slow`, from another run | 228 | 411 | 347 | 5.7 |
| after, `--field --shape linear`, 2 million refs | 147 | 290 | 233 | 8.3 |
| the same with `--active` | 178 | 376 | 357 | 9.1 |

The runs with 13 cores probably overlapped the upkeep that follows a start, and two of the old build's were limited by the generator. On a quieter day that build took 132 and 250.
So only the last run's 126 and 228 show a gain for certain, and the first rows overstate it. We did not trace the field's runs.
With the committer killed, the slowest loop through other servers took 316 ms. With it paused, 438, or 366 without large pushes, of which 180 go to finding out.

## Wrong guesses

- **That the least time of the last commits tells how long a swap takes.** Where writes vary, it is far too little. The committer now says how long each took.
- **That a timed read is good for only one more read's time.** It then often expired before the verdict came. It is good for 100 ms, as it always was on a slower store.
  At first that also let a read from before a repeated request vouch for its answer, which `TestNoAnswerComesFromALogThatTheBucketLacks` caught. The read must now be later than the request.
- **That a receiver should wait for any read of its own that is in flight.** On a store whose writes land late, that would cost half a read. It waits only for a timed one.
  On such a store timed reads would miss, and cost each server a read for each swap. We have not measured when S3's writes land.
- **That six waiting entries are enough to skip the pause.** `TestFleet` then wrote 16.1 MB, where 16.9 are allowed. With eight it writes 15.2 to 15.5.
- **That the peak of reads in a failover came from polls.** Each server read the header, lacked its record, and read again: 802 reads in a second, where 762 are allowed.
  A server now reads only the header if it has been sent a record that its head lacks. The peak is 637 to 670 in ten runs.
