# The final build against its promises

2027-01-08. An independent check of 1168ba40, and before that of d9c3cb73. **No run lost data, or gave a stale or wrong answer.** Two of the six complete runs of the second checker failed other rules.
The runs shared 12 of the machine's 32 cores with each other and with CI, so their times prove little. The stores were in memory. *Load* is the median of the machine's load average.

## Failures

- **[A `gc` had not ended after 90 s](../bugs/open/slow-gc.md)** (seed 75003), which is a known issue. It was writing the live objects of 866 MB of packs. Meanwhile swaps had been held for 13 s, the store killed, and its server paused and its cache damaged.
- **The checker left a fault in a paused store,** [as it has before](pins-and-the-queue-under-faults.md#failures) (seed 75001). Its request to cut off one server timed out, so it never ended that fault.
  All 122 failed requests were at that server. It served again 0.2 s after the store's next restart, which clears faults. The seed was not repeated.

## The older promises

The second checker ran five servers for 300 s each time. *Own* is `--own-connections`.

| build | seed | load | operations | pushes acknowledged | faults | result |
|---|---|--:|--:|--:|--:|---|
| d9c3cb73 | 75001 | 281 | 311,522 | 66,876 | 90 | **failed:** `any-server`, `brief-outage` |
| d9c3cb73 | 75002, own | 167 | 352,369 | 80,103 | 89 | passed |
| d9c3cb73 | 75005, raised to level 6 under load | 174 | 359,148 | 80,329 | 89 | passed |
| d9c3cb73 | 75003 | | | | | stopped after 11 s, since the build had been replaced |
| 1168ba40 | 75003 | 179 | 332,974 | 72,591 | 89 | **failed:** `ends` |
| 1168ba40 | 75006, own | 148 | 356,267 | 79,442 | 90 | passed |
| 1168ba40 | 75007 | 160 | 309,828 | 67,980 | 91 | passed |

Seeds 75003 and 75005 exercised every rule. The others missed one or two of `readyz`, `no-storage` and `prompt-refusal`.

## The new promises

A new recorder, written from the manual, ran five servers at level 6 for 180 s. It killed, paused and wiped them 42 times, once all together, and killed the mirrors and the copy every 6 to 20 s.
It recorded 62,653 requests to the API on 1168ba40 (seed 75008, load 134), and every promise below held. They also held on d9c3cb73 (seed 75004, load 214, 37 faults, 59,419 requests).

| promise | cases on 1168ba40 |
|---|---|
| A writer cannot report a check, and an unchecked change does not land. | 1,504 of each |
| A report is seen at once on any server. | 1,373 |
| A waiting change lands once, after its check. | 833 |
| It is dropped if its check fails, it is cancelled, its source moves or its token is revoked. Otherwise it waits on. | 540 dropped, 131 waiting |
| An owner's webhook gets all of that owner's events, signed and in order, and no others. | 25,952 events, with 5% of posts refused |
| A purge refuses while a fork's ref reaches the object. | 134 |
| Afterwards no server gives it out, and neither the bucket nor its copy has it. Other history stays. | 132 purges of three repositories each; every key was read |
| Neither a commit nor a ref brings it back, even in a later fork. | 1,048 |
| A mirror that is killed resumes, and ends equal to its source. | both directions, 29 kills |
| Each repository in a killed copy is whole, and at one position. | 697 verified; 4 compared with the feed |
| Servers start on a last copy, with every ref and waiting landing. | 548 repositories |
| Usage is the size of a repository's files in the bucket. | 548, to the byte |
| The Python and TypeScript clients commit at most once, and `follow` yields each event once, in order. | 453 and 503 calls |
| Blame, and ranges of lines and of bytes, are right and fresh. | 2,170 of each |
| A fork is deleted after its lifetime, and not before. | 88 forks, 420 early reads |

**Three of the two runs' 256 purges said that they had not finished.** Each kept files "for a fork that was not reached or is being made", though no fork was being made and the report listed the others as purged.
The manual allows that answer, and its cause was not found. The two on 1168ba40 were repeated some minutes later, and succeeded. The bucket had already lost both secrets by then.

The recorder has no partitions and no faults of the store. It does not cover LFS in mirrors, purges of deleted repositories, or blame through merges.

## Older buckets

5935a5c and 21e623dc each wrote a bucket with 2,405 refs, about 1,560 events, LFS objects, forks of forks, a deleted parent, a deleted repository, revocations, an idempotency key and undelivered events.
21e623dc added an owner's webhook and a waiting landing, and its servers were replaced one at a time between commits.

Both buckets opened whole on both builds, with the same refs at 26 old positions. A purge was refused at level 5, and level 6 was refused while 21e623dc ran.
At level 6, a purge took two secrets out of four repositories and every key. All else was still there from empty caches, and 21e623dc no longer started.

## Trials of the new checks

Three of four trials on 09e77386 failed, through mistakes in the checks:

- The recorder's first lacked the Python client, expected another owner's events, and looked for a copy's position in its source.
- Both upgrades searched the stand-in's files, and not its keys. **The stand-in's database can keep a purged object's bytes on disk after their key is gone.** [The manual](../../docs/purge.md#what-it-cannot-reach) excepts what a store retains.

## The documents

The shorter manual lost no guarantee, and [the list of promises](../../lab/promises.md) lost no row since 21e623dc. *Whole* has one new exception: a purge may break running clones.
Since 5935a5c, two rows promise less. A view no longer matches part of a name, as the changelog says, and the index may have 512 KiB in place of 64.

The details of a fork's lifetime, and of when an owner's webhook begins, are now only in the OpenAPI file. Forks' lifetimes have tests, but no row in the list.
