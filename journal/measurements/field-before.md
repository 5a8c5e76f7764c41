# The main job under field conditions, before this round

Topic: checking.

2027-01-04. This stands, as the record of build 8561528 for later builds to be compared with.

Over loopback, on linear history, that build's loop took 119 ms at the median and about 160 at p99. Under
[field conditions](../../lab/benchmark.md#field-conditions) **its p99 was 379 ms to 2.4 s with views, and infinite with
plain URLs.** No answer was wrong in any run. Each row is one run of 60 s, and these are all the runs that began.

## What ran together

Every run had the whole reference load (250 pushes and 333 reads a second, with bursts and fans), 5,000 live branches,
2 million old refs that each have a commit of their own, TLS, one token, 1% of gossip lost, and a store with 30 ms writes,
10 ms reads and S3's limits. **None had 30 GB, or more than 8 servers.** Repacking ran by itself. Retention was the
default day, so nothing was collected except in the repack event.

The histories were the default branches of curl (39,490 commits), Django (34,886) and Git (81,966), and a generated one
of 500,000 commits and 100,000 files. With the old refs, the bucket held 4 to 10 GB of each. Loading took 169, 242, 296
and 1,101 s. Runs on one history shared a bucket, so the later ones had the earlier ones' garbage.

Each server had a virtual machine of 4 cores and 16 GiB (AMD EPYC), as had the store, and each load machine had 8 cores.
The network ran through tunnels on those same cores, with a round trip of about 2 ms. Such machines differ in speed by up
to a factor of two. The lab and the store were of d0c7b54; for the generated history the lab was of f921870.

    kedge store --dir D --listen 0.0.0.0:7400 --tier standard
    kedge serve --bucket http://STORE:7400/b --cache C --name NAME --listen 0.0.0.0:7401 --advertise https://HOST:7401 \
        --tls-cert cert.pem --tls-key key.pem --tls-ca cert.pem --gossip-listen 0.0.0.0:7402 --gossip-advertise IP:7402 \
        --gossip-loss 0.01 --drain-grace 2s --drain-timeout 30s
    kedge-lab bench --field --url URL,… --ca cert.pem --token T --store http://STORE:7400 --scale reference --seed 7 \
        --duration 60s --shards N --shard I --meet NAME [--history PATH] [--plain] [--clients git] [--event EVENT]

Runs with more than three load machines had `--late-moves 1000`, to save a minute each. The generated one had `--git-loops 0`.

## Results

Times are in milliseconds, and in brackets multiples of the floor of 90 ms. *Clones* are those of depth 1 with blobs.
*Failed* counts requests, of about 36,000. *Limit* is what the report said of the load machines.

| history | clients | load machines | loop p50 | loop p99 | small loops' p99 | large loops' p50; p99 | clones' p99 | failed | server cores | limit |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| curl | views | 3 | 160 | 379 (4.2) | 364 (4.0) | 333; 630 (7.0) | 548 (6.1) | 0 | 5.3 | |
| Django | views | 9 | 163 | 458 (5.1) | 445 (4.9) | 343; 776 (8.6) | 1,227 (14) | 0 | 5.7 | |
| Git | views | 3 | 383 | 2,390 (27) | 2,366 (26) | 703; 3,777 (42) | 2,297 (26) | 7 | 11.5 | generator, one machine for 1 s |
| generated | views | 5 | 343 | 1,482 (16) | 1,453 (16) | 649; 1,939 (22) | infinite | 310 | 17.0 | link, 15 ms on one machine |
| curl | plain | 3 | 14,616 | infinite | infinite | 14,616; infinite | infinite | 8,243 | 7.8 | link, up to 66 ms |
| Django | plain | 9 | 8,712 | infinite | infinite | 7,504; infinite | infinite | 3,008 | 9.3 | link, up to 14 ms |
| Git | plain | 9 | 9,341 | infinite | infinite | 9,817; infinite | infinite | 3,419 | 12.3 | link, up to 23 ms |
| Git | real `git`, views | 9 | 1,191 | 4,429 (49) | 4,298 (48) | 2,666; 7,504 (83) | infinite | 97 | 9.7 | generator, for most of the run |
| Django | real `git`, views | 9 | 1,396 | 6,594 (73) | 6,464 (72) | 2,774; 11,743 (131) | infinite | 47 | 6.3 | generator, for most of the run |
| Django | real `git`, views | 19 | 379 | 1,315 (15) | 1,277 (14) | 784; 1,863 (21) | 2,859 (32) | 0 | 6.7 | generator, 11 machines for 1 to 10 s; link |

**The generated history has no run with plain URLs.** A mistake in the script that started it made it hang while setting
up, and the machines' time was spent.

- **Plain URLs collapse.** Every fetch lists 100,000 tags and every clone 500,000 branches. Most failures were "the server
  is too busy", though the busiest server used at most 2 of its 4 cores. The listings also loaded the network, at up to
  755 MB a second into one load machine, so the links may have a part in it.
- **On the generated history 247 of 546 depth-1 clones timed out** after 30 s, and the median took 26 s. Fetches of 100
  blobs took 24 s. The full clone took 64 s, and the unshallowing 246 s. Two other processes were generating history on
  each load machine during this run, and took 2 of its cores.
- **Git's history is dear to deepen,** being full of merges: 50 commits took 8.4 s at the median, against 0.1 s on curl and
  0.2 s on Django. A fetch from far behind took 3.7 s, against 0.3 and 0.4.
- **A late agent uploads its whole tree:** 5.4 MiB of curl, 11 to 14 of Git and Django, and 103 of the generated history,
  where its loop took 9 s. In one run, Django with plain URLs, it uploaded 1 KiB, so its base must have been among the
  old values that the server lists. A run has only one base.
- **Real `git` needs more than 152 cores for the bursts.** With 72, the first two such runs measured the load machines. The
  third also kept its repositories in memory (`--dir /dev/shm/lab`). Its p99 is still an upper bound on the servers' part.
- **S3's request limits hardly bind** at 8 servers: 4 requests got SlowDown in all these runs.

## Events

These ran on curl with views, in this order, with the event at 11 s. Without one, the small loops' p99 was 364 ms.

| event | load machines | loop p99 | small loops' p99 before; after | clones' p99 | failed | what happened |
|---|--:|--:|--:|--:|--:|---|
| rolling restart | 3 | 875 (9.7) | 724; 884 | 1,315 (15) | 0 | One server got SIGTERM every 5 s. At times two were out at once. |
| wipe, botched | 3 | 8,046 (89) | 588; 8,126 | 29,921 (332) | 119 | The script started two servers before their ports were free, and they stayed down. Normal after 25 s. |
| wipe | 4 | infinite | 957; infinite | infinite | 789 | All were ready after 1.1 s, and then each downloaded 3.8 GB. **Not normal 49 s later,** when the run ended. 486 requests timed out. |
| full link | 4 | 570 (6.3) | 506; 570 | 2,018 (22) | 0 | Every server's link was 1 Gbit/s. The greedy clones alone took 93 MB/s of the committer's 125. |
| repack | 4 | 582 (6.5) | 296; 599 | 710 (7.9) | 0 | It took 199 s and wrote 0.96 GB. Only its first 49 s were under load. |

The p99 before the event was itself 296 to 957 ms, from one burst, so differences of under twofold mean little. The
restart and the second wipe came two or three minutes after some or all servers had begun to build their copies. In both wipes the
report blamed the load machines too. In the second that was probably the probe waiting for servers that were starting,
and it now pauses for those.

## How the benchmark was built, and a wrong guess

- **Late pushes use real `git`, a real clone and real moves of the branch.** What Git uploads depends on the listing, and a
  later server may remember what it served, so an imitation would have fixed the answer beforehand. The first version
  rewound `main`, cloned, and moved it 700 times, and the agents uploaded 2 KiB at most. That flattered the server, which keeps
  listing the first value after a rewind for good. The clone now comes a random number of moves later.
- **A full link is found by a probe,** since a virtual machine does not know its link's speed. It cannot tell a full link
  at the load machine from full links at every server.
- **The shares of unusual clients are a guess:** about one a second of those far behind and of those that deepen, and
  one late push in four seconds. The last is kept well under 1%, so that it cannot set the loop's p99 by itself.
- **Shards meet through refs in the repository.** Setting up took from one to six minutes, so a fixed start time would
  have wasted machines or failed.
