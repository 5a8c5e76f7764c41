# The fault check

Topic: checking.

The only copy of someone's code will live here, so the promises needed evidence that does not depend on the server's
authors being right about it. The check was written from the design, the documents and `--help`, most of it before
there was a server. [docs/torture.md](../../lab/torture.md) says what it does; this says why, and what it found.

## Checking a million operations

Porcupine keeps a bit for every operation in every state that it visits, and its search is exponential in the
operations that overlap. One history of a million operations by hundreds of clients is out of reach, so the load is
shaped for the search:

- **Families.** A push stays within four refs that five clients use for 200 pushes. Every listing that covers a family
  is part of its history, also long after it was retired.
- **Unknown outcomes** may apply at any later time. The usual model lets each apply or not at every step. Here one can
  only apply, until a last marker after which anything is legal, so it costs nothing while its old values do not hold.
  A family is retired after four. Adding a unique ref to every push would have settled them all, and was rejected: it
  makes a second application fail by itself, which hides the very bug that flipping refs look for.
- **Implied listings** are dropped, since every listing shows the default branch. The rule loses nothing, and a test
  compares verdicts with and without it on 3,000 random histories.
- **Families alone miss a listing that mixes two positions**, as each half is legal. A second check finds cycles in
  the order that unique values and real time force on the whole repository.

`go test ./lab/torture/check -bench Million` checks a million simulated operations in 4.1 s and 1.2 GB on 32
cores.

## Can it fail?

Each rule has a written history that breaks it. Against `git http-backend`, served one request at a time, the recorder
and checker found three true differences: it applies half a push unless asked for `atomic`; it serves a refused push's
commits; and in protocol v0 it refuses a commit that it listed a moment ago. With those set aside it passes.

## Runs

All on one 32-core machine shared with other work, at load averages of 10 to 195. Unless noted: 8 servers, 30 ms
writes, 10 s retention, a fault every 1.4 s. The counts include requests to dead servers, about a tenth in seed 5.

| run | build | operations | faults | result |
|---|---|---|---|---|
| seed 1, 4 servers, no faults | e69362e | 8,996 | 1 | failed: the recorder's mistake (a) |
| seed 2, 90 s | e3880fd | 67,786 | 81 | failed: the recorder's mistake (a) |
| seed 3, 3 min | 589f63e | 229,767 | 147 | no violation, but cuts by caller did nothing (b) |
| failover | 589f63e | 34,913 | 5 | failed: everything stood still for 15 s (c) |
| seed 4, 3 min | 1651d6f | 193,793 | 151 | failed: bug 1 |
| failover | 28b931c | 35,844 | 5 | slowest push through another server 533 ms; failed in the audit (d) |
| failover | 3f002ed | 35,847 | 5 | no violation; slowest 576 ms |
| seed 5, 12 min, 244 collections | 24c1625 | 995,029 | 559 | no safety violation; failed: bugs 1, 2 and 3, and (e) |
| seed 6, 200 s, 5 servers, fast store, 2 s retention, a fault every 0.7 s | b2a6040 | 100,410 | 293 | no violation |
| seed 5, 11 min, 72 teams, `--rate 2200`, 239 collections | c3706a4 | 1,205,671 | 517 | no safety violation, and bug 1 is gone; failed: bugs 2, 3 and 4; see (f) |

Before seed 5, `kedge repo gc` did not exist: only the servers' own collection ran, and every run ended with that
command's error. Seed 5 asked for collections through the API.

## Bugs in Kedge

1. **A push during an outage got no refusal.** Rule `prompt-refusal`: with storage cut off, a push posted to a warm
   server that had not yet noticed was broken off after 12 s, outcome unknown. Its entry left without a confirming read.
   Loosening the rule was considered and refused; every push now confirms first.
2. **A relayed push waits out the other server's pause.** Rule `no-starvation`: servers that had just restarted
   relayed pushes to a warm one, which was then paused. Thirteen hung for about 20 s, though the relaying
   servers were healthy and had logged their peer as silent. It took a restart and a pause three seconds apart, which
   `failover` does not stage. The next run also lost a relayed push's answer when the warm server was killed.
   Relayed requests are now watched and tried elsewhere.
3. **A commit that is just being collected gets "try again".** Rule `available`, 5 times in 33,000 fetches of old
   commits, all past the retention window: the answer should be "not our ref".
4. **Fetches wait 30 s.** Rule `no-starvation`, 122 requests. Those examined were fetches by id through healthy servers,
   begun while the committer was cut off from storage and another server was paused. That one then took 27 s to drain,
   and the fetches ended when it did. In the same run a server with one push pending ignored SIGTERM for 45 s. A copy
   was waiting on a peer whose own download was stuck; it now gives it 3 s.

Bugs 2 to 4 were gone when seed 5 was run again, below.

## Mistakes in the check

- (a) A refusal's reason comes only as words, and the recorder guessed them before there was a server. It first took
  "does not have the expected value" for a missing object, and then a missing object for a wrong old value. A reason
  that it does not know counts as a wrong old value, so such a mistake fails a run rather than pass it.
- (b) The proxy looked for the wrong header, so it knew no call's sender, and the run passed all the same. Only the
  count of what each cut struck showed it. A run now fails if no caller is recognised.
- (c) The store, the servers and the recorder's own timer all stopped, with the machine's load at 155. It began just as
  the paused committer resumed with 600 requests waiting, so Kedge is not cleared, but five other such pauses showed
  nothing. Runs now report the checker's own longest stall. That excuses nothing; it says where to look.
- (d) The audit fetched 17,000 branches into loose refs and timed that and `fsck` as the server's 12 s. It now uses
  `git clone --mirror` and times only that (2.3 s). No limit changed.
- (e) One server died of a SIGHUP that the rig does not send, in the second in which the shell that had started the run
  exited. It was down for 46 s, which made 5,958 of that run's violations of `available`.
- (f) While one server drained, another cluster on the machine held its port for 2 s and refused 120 requests for their
  token. They changed nothing, and fell inside a fault. Runs that share a machine can collide in this way.

## The second check

After the API had been written, a second automated check, which had not read the server, listed the promises again and
extended the check. It needed no new search. The attempts under one idempotency key are merged into one push. A clone of
a fork is a listing of its parent, dated to the request that made it. In a repository with one ref, forking and deleting
are pushes. And the change feed claims to be the log itself, so it is put together from all pages and posts, and each
acknowledged push, listing and change of policy is held against it. That covers about nine in ten acknowledged pushes;
the rest fall where every follower was out of the 10 s window.

Every run, in order. "Machines" are virtual, with 8 cores each; the others ran on the shared machine.

| run | build | operations | faults | result |
|---|---|---|---|---|
| seed 100, 15 s, 4 servers | dba389e | 9,083 | 10 | failed: the recorder sent LFS the wrong content type |
| seed 11, 150 s | dba389e | 228,255 | 127 | no violation; the audit failed: mistake (g) |
| *collection*, below | 4989025 | 120,889 | 108 | no violation |
| seed 5, 11 min, 72 teams, `--rate 2200` | 4989025 | 1,316,757 | 517 | failed: bugs 5 and 6 |
| failover | 4989025 | 35,837 | 5 | no violation; slowest 710 ms |
| seed 12, 150 s, 3 s retention, only damaged disks and pauses | 018d363 | 203,671 | 101 | no violation |
| seed 21, 7 min, 6 servers on 6 machines | 403bff0 | 743,189 | 50 | failed: bug 7, and (h) 3 times |
| seed 5, as above | 403bff0 | 1,304,133 | 517 | no safety violation; failed: bug 8 |
| failover | 403bff0 | 35,867 | 5 | no violation; slowest 567 ms |
| seed 22, 6 min, 320 servers on 20 machines | 403bff0 | 476,296 | 13 | no safety violation; failed: bugs 8 and 9, (h) and (i) |
| seed 13, 100 s, one machine, only cuts from storage and peers, 8 s apart | 403bff0, 4989025 | 88,963 and 89,048 | 13 | no violation |
| the same, 3 s apart, with 3 s retention | 403bff0, 4989025 | 80,685 and 79,730 | 30 | failed: bug 10 in both, and bug 5 in the older |
| seed 14, 90 s, one machine, 3 s retention, two mixes of cuts, to provoke bug 8 | 403bff0, 4989025 | 41,832 to 85,567 | 65 and 72 | no violation in the four |

5. **One key, several refusals.** Rule `same-answer`, 5 times. A commit whose `old` had been collected was refused
   without the log, so each repeat got a new answer, and might have applied had `old` come back. Fixed in 5fa59b3.
6. **A damaged cache failed a clone** in the middle of its pack, 7 s after the bits were flipped. Rule `available`, once.
   Fixed in 018d363: the pack is mended under its reader.
7. **The feed from position 0 never expires.** Rule `true-feed`, once. With `after=0` the answer starts at the oldest
   retained event and does not say that earlier ones are gone. Fixed in fc7fd26.
8. **A copy waits for a pack that has been swept.** Rule `available`, 974 times, and most of 842. A server that had fallen behind,
   cut off from storage or from its peers, went on asking the bucket for a pack that had been deleted, and answered "try
   again" to most requests for that repository: for 30 s in one case, until it happened to be restarted. The window was
   10 s, so with the usual day a server should have to fall much further behind.
   The same seed did not meet it on 4989025, and no short run has. Fixed in 39bc912.
9. **A push's refusal is cut off.** Rule `available`, 45 times, all with 320 servers. In the one that was traced, the
   server refused the push for a missing object, and the client saw the connection end. Addressed in 44e5b41; see bug 13.
10. **A peer's lack of storage is passed on.** Rule `available`. A healthy server answered "storage is unreachable",
    which only a peer that had just been cut off had logged; it seems to have relayed the read there. Fixed in 44e5b41.

- (g) In protocol v2, "repository not found" can come after the handshake. The recorder took it for a failure. It is now
  a listing of nothing, which is held to more.
- (h) Four commands of the `git` program waited 61 s, against `no-starvation`. Each began within 0.1 s of its server's
  machine losing power, which closes no connection, and 60 s is Git's TCP keep-alive. Kedge could not have
  answered. The rule was left as it is, and these count as failures above.
- (i) On separate machines, a server was excused whenever a probe on its own machine missed the store for 0.6 s. With 320
  servers the store ran out of its 20,000 open files at times, and the probe excused more than the faults
  themselves: 77% of operations were held to the rules of availability, and 75% with 6 servers.

## The check after the fixes

A third automated check, which had not read the server, repeated the runs on 74e873f, with no rule changed. The runs
were made side by side, once each, on virtual machines of 8 cores.

| run | operations | faults | result |
|---|---|---|---|
| seed 5, 11 min, 72 teams, `--rate 2200`, 256 collections | 1,335,789 | 517 | no violation; slowest on a healthy server 7.0 s |
| seed 31, the same, 233 collections | 1,241,091 | 505 | no violation; 8.1 s |
| seed 32, the same, 270 collections | 1,279,499 | 503 | no violation; 8.3 s |
| failover | 35,874 | 5 | no violation; slowest 617 ms |
| seed 13, 100 s, cuts 3 s apart, 3 s retention | 81,096 | 30 | no violation |
| seed 22, 6 min, 320 servers on 16 machines, 286 collections | 453,196 | 13 | no push or listing wrong; failed: bugs 11, 12 and 13 |

The last run is like the earlier one with that seed, but is not a replay. Its schedule of faults was written anew, it
used the recorder's default load, and it had 20 servers on a machine rather than 16. As in (i), the store ran out of open
files at times, and 88% of operations were held to the rules of availability.

- Bug 7 is gone: no run met it, and asked directly after the last run, `after=0` got 410 `expired`.
- Bug 8 is gone from both runs that had met it. With 320 servers the logs still show 1,014 downloads of a swept pack,
  but no request failed with that error.
- Bug 10 is gone from the run that had met it on two builds.
- Where bug 9 had broken off 45 pushes, 3 were broken off, for the reason in bug 13.

The new ones were traced from the history and the logs alone:

11. **The server that answers a revocation can still accept the token.** Rule `revoked`, once. It had been cut off from
    storage for 20 s. The revocation took 11 s and was answered 3 s after the partition healed. A read with that token,
    sent to the same server straight afterwards, succeeded 10 s later. The servers that were asked next refused it.
    Fixed in bec4163.
12. **A webhook is told of missed events when there were none.** Rule `well-formed`, twice, for one batch. While 60
    servers were paused, the repository had no event for 16 s, longer than the window, though its position advanced. The
    receiver had acknowledged position 6492, and the next post began after 6504. It was posted twice, and the repeat can
    only have broken the rule by saying `missed`. The feed shows no event between those positions, so nothing was lost.
    But a hook's position is meant to be kept a week longer than others. Fixed in ae212e2.
13. **A push that was handed to a peer is broken off in a partition.** Rule `available`, 3 times, after 0.5 to 3.8 s.
    The server was healthy, and logged "the outcome is unknown: another server has the push". That answer is safe, but
    a server that reaches storage is promised to serve. The partition was not the cause: a collection had made the id
    that the two servers share [stale](relayed-pushes.md#afterwards). Fixed in a88c05f.

## The fourth check

A fourth automated check, which had not read the server, followed the work on speed. It first found that the load could
not reach much of that work: its commits had three objects, few were large, and its listings were short. So it added
`--bulk`, and loosened nothing. A server built with `go build -cover` then showed that two minutes of the load foretell
pushes and skip entries, make freight, and send remembered chunks and sections. Listings of 20,000 refs are too long for
a history, so that repository has one client, which judges them itself and is not audited.

The same five runs were made on three commits, side by side on 21 virtual machines, once each.

| run | build | operations | result |
|---|---|---|---|
| seed 5, 11 min, 517 faults | 7a5ca0e | 1,300,589 | no violation |
| seed 31, 11 min, 505 faults | 7a5ca0e | 1,208,948 | no violation |
| failover | 7a5ca0e | 35,823 | no violation; slowest 497 ms |
| seed 13, 100 s, 30 faults | 7a5ca0e | 81,835 | failed: bug 14 |
| 320 servers, 203 collections | 7a5ca0e | 368,026 | failed: bug 15, and (h) 7 times |
| seed 5, 2 min, twice, to measure coverage | 7a5ca0e | 109,035 and 109,421 | no violation; the first killed its servers before they wrote their counts |
| seed 5 | b406a28 | 1,184,351 | no violation |
| seed 31 | b406a28 | 1,200,309 | no violation |
| failover | b406a28 | 35,904 | no violation; slowest 632 ms |
| seed 13 | b406a28 | 79,143 | no violation |
| 320 servers, 176 collections | b406a28 | 351,076 | failed: bugs 16 and 17, and (h) 4 times |
| seed 5 | 6fd603f | 1,319,367 | no violation |
| seed 31 | 6fd603f | 1,220,442 | no violation |
| failover | 6fd603f | 35,874 | no violation; slowest 537 ms |
| seed 13 | 6fd603f | 81,871 | no violation |
| 320 servers, 216 collections | 6fd603f | 452,731 | failed: (h) twice |

The runs with 320 servers had [one schedule](../reviews/fault-checks-of-format-4.md#the-run-with-320-servers), written anew, so they are no
replay of the run that found bugs 11 to 13. None of those three recurred. Unlike in (i), no probe excused anything, and
the store stayed under 12,000 open files.

14. **A push without storage waits for a pack.** Rule `prompt-refusal`, once. It came 2 s after its server was cut off,
    and was refused 18 s later, when storage came back. It had been waiting for a download, although its read of the
    index had failed. Fixed in b406a28.
15. **A copy in a crowd is too patient with a silent peer.** Rule `no-starvation`, 57 times, for 15 to 23 s, in all four
    partitions between peers and in one pause. None was a listing, which pointed at the packs. Fixed in b406a28.
16. **A relayed answer hangs and is broken off.** Rule `no-starvation`, twice. A partition fell just after the answer had
    begun, and the server waited 15 s for its connection to time out. Since d5abc4e it holds back the first 4 MiB, and
    can ask elsewhere. Longer answers can still be broken off.
17. **A fork takes 16 s in a partition.** Rule `no-starvation`, once; others took 8 to 14 s. A fork waits for its
    parent's next checkpoint. Since 6fd603f a repository that has forks makes those more often.

Bugs 16 and 17 did not recur, but they were rare, so that is weak evidence. Each fix was given a small test afterwards.

One test had been changed, and was checked. The planted bug `unknown-swap-is-lost` was fitted to new code in f846a88. It
still reports a swap with no answer as a refusal, and must show the same symptom within the same 1,500 schedules. Seed 6
caught it.

## Large blobs in the bucket

When most copies began to leave large blobs in the bucket, the load gained `--assets`, with slow readers, under new
seeds. The old seeds kept their workloads. Automated checks that had not read the server made each run once on each
build, with these flags:

    LONG="--duration 11m --teams 72 --rate 2200"
    SHORT="--teams 8 --rate 250"
    PEERS="--gap 4s --only isolate,isolate-committer,mute,deafen-committer,split,isolate-all,stutter-committer,kill-committer,cut-off"
    CUTS="--retain 3s --gap 3s --only cut-off-committer,cut-off,isolate"

| build | runs | result |
|---|---|---|
| while the load was written | seeds 41, 42, 43, 45 | 43 failed: bugs 18 and 19; 45 failed: bug 20 |
| 606c954 | the same; 5 and 31 stopped after a minute | 43 failed: bug 21 |
| f6c6a5d | the same four; 5, 31 and separate machines stopped early, since a review had found bugs | the four passed; 31 was spoiled by (j) |
| 91051d6 | all ten | 21 and 320 servers failed: bug 22, and see (k) and (l); seed 31 failed: (j), with no violation |
| b70ee8a | all ten | all passed, with 3.2 million operations; but see finding 23 |

18. **A fork names a position that its parent had left.** Rule `linearizable`, twice. Its refs were right. Fixed in 2e1c1ab.
19. **A slow answer outlives a collected blob, and says "try again".** Rule `available`, 3 times. Fixed in 07d6174.
20. **A push waits 16 s in a partition.** Rule `no-starvation`, once. Not seen since f120f36.
21. **A relayed answer to a slow reader is broken off.** Rule `available`, once: what was left of bug 16. Since f6c6a5d
    the relaying server takes in up to 256 MiB before the client reads any.
22. **A read without storage is refused after 16 s.** Rule `prompt-refusal`, once with 21 servers and 5 times with 320.
    The logs show only the last 8 s, a read of the index. A cold server had begun to wait 3 s for each of two stuck
    warm servers, which with 2 s for the challenge and 8 s for the index made 16. Since 86877dd it waits for one. In the
    same two runs, the slowest such refusal then took 13.0 s.
23. **A request that is under way when storage goes can wait out the outage.** No rule caught it: `prompt-refusal` skips
    a request that began before the outage was certainly in force. It was found by listing the slowest requests. With
    21 servers 2 took 16 and 20 s, and with 320 servers 25 took 19 to 24 s: forks, listings, fetches, pushes and others.
    All but four began less than 0.7 s before. The same runs on 91051d6 had 121. The cause was not known then. It is [fixed](outages.md).

- (j) The stand-in closes an idle connection after 20 s, and a long outage for all lasts 20 s, in which the rig makes no
  other call to it. Twice the call that ends the outage failed, the second time with `EOF`, and it is not retried. The
  first time the outage never ended. The second time the store happened to be restarted 3 s later. The run was not
  repeated. Since b70ee8a each such call closes its connection. An automated independent review accepted that: it
  changes no limit, timing, workload or seed.
- (k) A partition from storage was described as certainly in force until 0.4 s before the command that healed it
  returned. That command took a second, so 139 answers seemed to break `confirmed`. All came after the command had
  begun. Dated by that, the same record has none. The checker made this correction itself. The next one accepted it,
  since the rig dates its own faults in the same way, and dated its run so from the start.
- (l) The script for 320 servers also asked to verify the repository that only `--assets` makes, and was told that there
  is none. The other three were sound. The script now leaves that one out.

### The runs on b70ee8a

| run | operations | faults | large blobs read on demand | violations |
|---|---|---|---|---|
| `--seed 5 $LONG` | 1,324,119 | 517 | 1,181 MB | none |
| `--seed 31 $LONG` | 1,238,522 | 505 | 1,123 MB | none |
| `--seed 13 --duration 100s --teams 24 --rate 900 $CUTS` | 82,101 | 30 | 195 MB | none |
| `failover` | 35,858 | 5 | | none; the slowest push took 516 ms |
| `--seed 41 $SHORT --duration 2m --bulk 1 --assets 1` | 29,490 | 94 | 295 MB | none |
| `--seed 42 $SHORT --duration 150s --bulk 1 --assets 1 $PEERS`, with `KEDGE_FULL_COPIES=1` | 38,595 | 35 | 1,581 MB | none |
| `--seed 43 $SHORT --duration 150s --bulk 1 --assets 1 $PEERS` | 38,639 | 37 | 1,275 MB | none |
| `--seed 45 $SHORT --servers 40 --duration 2m --bulk 0.3 --assets 0.5` | 29,564 | 92 | 537 MB | none |
| [21 servers on seven machines](../reviews/fault-checks-of-format-4.md#the-run-with-21-servers) | 160,235 | 82 | 3,087 MB | none |
| [320 servers on one machine](../reviews/fault-checks-of-format-4.md#the-run-with-320-servers) | 185,430 | 745 | 174 MB | none |

**In that build, a request that was under way when storage went could wait out the outage.** `prompt-refusal` judges only requests
that begin once an outage is certainly in force. In the last two runs, 27 that began up to 4 s before that took 16 to
24 s, most of them until storage was back. Their answers were right. The other runs were not searched for this.
That is [fixed](outages.md).

Seeds 43 and 45 had failed on earlier builds. None of these findings recurred, though each was rare:

| seed | violations | what changed |
|---|---|---|
| 43 | 2 of `linearizable`: a fork had the right refs, but named a position that its parent had already left. | 2e1c1ab names one that it was at during the request. |
| 43 | 3 of `available`: a slow answer outlived a collected blob, and ended with "try again". | 07d6174 says that the object was collected. |
| 45 | 1 of `no-starvation`: a push waited 16 s in a partition. | f120f36 shortens three waits that could have added up to that. |
| 43 | 1 of `available`: an answer that was being relayed to a slow reader was broken off by a partition. | f6c6a5d first takes in up to 256 MiB that arrive within 4 s. Longer answers can still be broken off. |

## The runs on 1d1f279

These were the first with [the drills](drills.md), on a shared machine of 32 cores at a load of 40 to 200.

| run | operations | faults | violations |
|---|---|---|---|
| `drill`: the ten that run by default | 278,766 | 271 | none |
| `drill restored-in-mid-push` | 285 | 3 | **fails**: 7 of `available`, and the audit |
| `failover` | 35,885 | 5 | none; the slowest push took 574 ms |
| `--seed 13 --duration 100s --teams 24 --rate 900 $CUTS` | 55,723 | 30 | none |
| `--seed 41 $SHORT --duration 2m --bulk 1 --assets 1` | 29,178 | 94 | none; a first run was [spoiled](drills.md#what-they-found) |
| `--seed 5 $LONG`, on the earlier commit 2a9a835 | 760,511 | 511 | none |

## A repeat of a refusal

On 2027-01-04, seed 7919 broke `whole` once in 1.27 million operations on cfc9fb6: "objects were missing 242 ms after a ref
named them". The record showed this:

| second | what happened |
|---|---|
| 29.078 to 29.256 | Two attempts with one key ask to set a ref to a commit that no ref has reached for 66 s. Both are told that it is missing, at position 55186. |
| 28.887 to 29.239 | The `git` program pushes a descendant of that commit, with all its history. The feed has it at position 55194. |
| 29.256 to 29.273 | A third attempt with the key is told that the commit is missing, at position 55186. |

The record does not hold commits' parents. That the push carried the commit follows from when the recorder took it to be
reached again, and a fetch of it succeeded 2 s later.

The third answer is the only right one: a key has one answer, refusals included. The checker was older than that promise. It
let a refusal for a missing object be decided anew by each attempt, and so held each to `whole` by what the client knew then.

The first replacement made that refusal a verdict like any other, and had `whole` judge it once, by what the client knew at its first
attempt. The same record then passed. An independent review agreed that Kedge had been right, and rejected the replacement: if the first
attempt is lost or slow, and the commit comes back *before* the refusal's position, the refusal is false, and only the old rule says so.

So `whole` went back to what it was, and **seed 7919 stays failed**. An exact excuse must know which push brought the commit back. That needs
commits' parents in the record.

One half of the change stays: all attempts must agree with such a refusal in outcome and position. So `same-answer` now also catches a key
that is refused and later applies, or is refused at two positions. A second review accepted that. `TestRulesOfTheAPI` has a history for
each of these, and the first review's two.

No limit, timing, workload or seed changed, and no run was repeated. All the records of that check were judged again by the stricter
rule, with no new violation. That of seed 7919 has 23,623 keyed attempts that were told of a missing object.

### The exact excuse

On 2027-01-05 each push's record gained the commits that it needs, and the parents of those that it names. The recorder already had
both, so it sends and draws nothing new. `whole` fires as before, except on a repeat of which the history proves all this:

- An earlier attempt with the key was refused or lost, began before the log reached the refusal's position, and was itself promised nothing.
- The feed has no gap from a retention window before the key's first attempt up to that position, and no event there.
- In all that span, no ref reached one of the commits that the request needs. A value of unknown descent counts as reaching it, and so
  does a ref whose value a gap hides.
- The feed shows the push that brought that commit back, after the position.

We also thought of ignoring only the *sightings* that came after the position. That would pass a commit that came back unseen before the
refusal, went, and came back again. `TestRepeatOfARefusalIsExcusedOnlyWithProof` has that history, the two of the first review, and
one for each condition. `TestRulesOfTheAPI` is unchanged. A record without parents gets no excuse, so that of seed 7919 would still fail.

One run, `--seed 5 --servers 5 --teams 16 --rate 700 --duration 100s --bulk 1 --assets 0.5`, had 58,643 operations, 70 faults and no
violation. The record proved the commit unreached for each of its 653 keyed attempts that were told of a missing object.

## The changed tests of 2027-01-05

An independent review, which had written none of them, checked each change to a fault test since 8fbd709.

| test | was the old one wrong? | verdict on the new one |
|---|---|---|
| The excuse in `whole` | Yes, as shown above. | **Looser than it claimed, and mended.** It counted the window back from when the refusal was first heard. So a false refusal whose first attempt was lost, and was repeated much later, passed. A repeat more than a window later crashed the check. It now counts from the key's first attempt. Both histories are tests, and it still rejects all that the first replacement let through. |
| The simulation's default branch | Yes: it demanded that a limited token's push to main leave the default unset. | As strict. It allows only that one choice, and adds a rule that main is never served without being the default. |
| Planted bugs that were fitted to new code | They no longer compiled. | Each is the same fault, with the same symptom and limit. `trust-gossip` now reaches pushes too. |
| The referee and restores | No. | It only gains rules. Restores and undeletes have seeds of their own, so the old seeds draw as before. |
| Starting and stopping processes | No. | The same timeouts, polling and reports of crashes. A stop now also resumes a paused process. |
| `TestUploadAgainstDeletion` | Yes: a deleted repository's LFS objects must now outlast the window, and the door answers 404. | As strict: the upload fails, is never served, and is swept. Only the window is shorter, so that the sweep can be seen. |
| `TestForksKeepTheirAncestorsObjects` | Yes: it no longer reached a sweep. | **Mended.** A deletion could be forgotten after the last sweep, which proved nothing. One more sweep follows. |
| `TestCheckpointsChangeNothing` | No. | **Mended.** Restores had taken 2 of the 11 draws in 20 that were pushes. The old draws are back, and a second run adds restores. |
| The tests of `--deepen` | In protocol v0, yes: it now follows Git 2.55. | **Mended.** Two cases of protocol v2 had gone with them, and are back. The comparison for v0 runs only with Git 2.55 or later. |
| `TestLimitsCountWhatIsStored` | Yes: it demanded a waiver that was withdrawn. | **Mended.** It had lost its check of the stored size. |
| The tests of forgotten deletions | No, but their table was replaced. | As strict. |

`go test ./lab/sim -thorough` was then run once, before the review's own fixes. It passed, and caught all 30 planted bugs.

### Later that day

Another independent review, which had written none of them, checked the changes that followed, and the mends above.

| test | was the old one wrong? | verdict on the new one |
|---|---|---|
| `trust-gossip`, `join-read-in-flight`, `collect-without-rescue` | Their code had moved. | The same faults, symptoms and limits. Each is caught. |
| The simulated network's rule for isolation | Yes: it lacked a rule of the real roster, with the same count of three. | As strict. No limit changed, and only the new clusters of 30 have it. Here an isolation lasts its 2 s, where a real one ends at the first answer. |
| The client that publishes derived files | No. | **Mended.** It had joined every schedule, and so changed what each old seed tells. It now has seeds of its own, from 2²⁶. So it no longer meets restores, undeletes or shared reads. |
| The mends of `whole`, `TestCheckpointsChangeNothing`, the tests of `--deepen`, `TestLimitsCountWhatIsStored` and `TestForksKeepTheirAncestorsObjects` | Yes, as above. | Accepted. The first moves the window's start earlier, which excuses less. The others only add cases or checks, and bring back the old draws. |
| `many-headers` and `unfinished-headers` expect 431 | Yes: over 100 lines are now refused. | **Looser, and mended.** No attack then held long headers that are allowed. `most-headers` and `most-unfinished` do, and found the fault below. |
| `lfs-batch-echo` expects a refused Host | Yes. | As strict: a stranger in `lfs-token-echo` still gets an answer of over 30 MB. Nothing checked that, and now a test does. |
| The watcher of an attacked server | Yes: half of an answer is no restart. | Right, but not enough. See below. |
| `TestUnsentBodiesOnAnyRouteKeepNobodyOut` | Yes: the count of places that it filled is gone. | As strict: the same connections, and all that exceed the room must be shed. |
| `TestStalledClonesKeepNoNewOneWaiting` | Yes: it demanded a refusal. | Stricter: the same 600 clones, none may be shed, a new one must succeed, and the heap is bounded. |
| `TestOneSubjectsUploadsCannotFillTheDisk` | Yes: a push now takes its room from stalled uploads. | Accepted. They may lose 16 MiB to a push of 4, and lost 6 and 9 in one run. |
| The rig's count of range reads | No. | Not deleted: `rangereads.go` became `counters.go`, and reports the same. |
| The tests of the commit graph, the snapshot pack and rescues in `lab/e2e` | | They only add. |

`go test ./lab/sim -thorough -run PlantedBugsAreCaught` caught all but `sweep-ignores-forks`, whose edit a change by this review had made land in the wrong loop.
It was pointed at the same fault again, and is caught. That port, and the two mends of the watcher, have had no independent check.

**A death with no restart.** One round had reported `died` though the server ran on. Its record is gone, but the code showed two ways. A server that can open no more
files leaves its start time out of a whole answer, which read as a new start. And any failure to read `/proc`, as when the flood has taken the lab's own files,
read as a process without memory. Neither counts now.

**Long headers kept new connections out.** 4,000 connections that each send 30 KB of headers and stall made 12 of the innocent's 32 requests fail. All waited in one account's line
for memory, and only the head of a line looks for a stalled connection to cut off. But searches were rationed by waiters, so that one searched once in several seconds.
They are now rationed by accounts, and none of 37 failed. **Both attacks still miss the target for latency**: the p99 is 2.2 and 3.9 s against 0.15, for an innocent that
shares the attacker's address. Refusing long headers at once when memory is short was tried. It did not meet the target, and broke off an innocent push.

**A slow handshake was cut off beside them.** On an overloaded machine `most-unfinished` failed an innocent request. With the lab and the server on two cores, 28 of 52 rounds did.
We first blamed the wait for a processor, and excused it. One comparison seemed to agree (3 of 32), but the next two did not (25 of 59, 11 of 21), and that was dropped.
A log of the cuts showed the cause: the starved client took over a second to answer the server's hello, which counts as a stall. That was [fixed later](new-connections.md).
Sparing such a connection while others from its address hold long headers (`7e373d9`) failed 3 of 30 rounds, beside 4 of 10 without it. But an independent check showed that
one such connection then shields all the stalled ones, and keeps every newcomer out. So it was taken back. The test is unchanged.

## The check of 33c298a

An independent check, which had written none of the code, made [these runs](../reviews/fault-checks-of-format-4.md#earlier-checks). Of the 159 rows in
[the list of promises](../../lab/promises.md), 74 named a rule of the record or a fault, and the rest only Go tests, all of which exist.

**A webhook's pauses added up.** At 900 pushes a second its sender never caught up, so it never ended, and only its end reset the pause.
The receiver fails 2% of posts, and the pause reached 64 s with hundreds of good posts in between. Nothing was skipped. A delivery now resets the
pause. That fix is the checker's own, and nobody else has read it. One post of 100 events and its logged cursor take 130 ms, so a hook still
falls behind a repository that stays above about 750 pushes a second. (Since then a sender posts for half a second before it logs its cursor. A backlog of
10,000 events reached a receiver on loopback at 15,700 a second, against 1,200. Larger posts would have needed the memory that large deliveries compete for.)

**A full cache refused requests, and still can.** The same seed had passed on the build before, which differs only in webhooks. A ref table
was larger than the replicas' whole share of a 1 MB cache. Such a file is kept in memory, up to a total for the server, and by the code
that total must have been reached. We did not see what held it; the run's large packs are likely. A reserve for ref tables would only
move the refusal to packs, so nothing was changed, and the failure stands.

**Folds that only copy** showed no fault. Every object's first form is copied in order, so a base stays earlier than its delta, and a delta whose base
is condemned or too deep is stored whole and hashed. Checksums are tested before and after each copy. New tests mix such copies into random
pushes and collections, split off large blobs, and damage every byte of an input. Unlike a full rewrite, a copy would not notice an entry that was
already wrong when it got its checksum. It is also chosen in ordinary urgent rounds, since 3,072 packs are fewer than their 4,096 entries.

| test | verdict on the change |
|---|---|
| Seeds of their own for the client that publishes derived files | As strict as before that client, whose old draws are back. Narrower than just before: it meets no restore, undelete or shared read. |
| The port of `sweep-ignores-forks` | The same fault, symptom and limit. 7 of 43 schedules caught it. |
| The watcher's idea of a death | As strict: a local process that ends is still seen, and a remote one's new start time. While the lab has no files left, it misses samples of memory. |
| `TestFleet`'s tolerances | **Looser.** Six figures get twice their worst value and not 1.25 times, and two of those values were raised. The busiest sender may have 26% and 34%, for 10% and 19%. The old test failed on one build and seed, but the cause is untraced, and this is no replacement that is as strict. **Not accepted.** The ceilings were then put back, and [the cause was fixed](../measurements/fleet-simulation.md#how-well-it-repeats). |
| Heap limits without the ballast | **Looser by 32 to 40 MiB** than just before, and the same as before there was a ballast. Accepted, since that is never touched. With a budget over 2 GiB it would subtract too much. |
| A refusal that keeps its connection | Stricter for a request with no body. But no test in the package failed if one with an unsent body was kept waiting too. **Mended** with a test. |
| CI runs the attacks alone | The same tests and limits, but **easier conditions**, chosen after a failure whose cause is not fixed. That failure stands, and CI runs them with the other packages again. |
| CI's 20 minutes for a package; one compressor for the packs of upkeep's tests | No assertion or workload changes. |

## The check of 77f7c48

It found [two failures](../reviews/fault-checks-of-format-4.md#failures-that-stand), and judged two changed tests.

| test | verdict on the change |
|---|---|
| `TestEachKindOfLostFile` passes over the carried record | Accepted. The index has that record's bytes, so its absence is no loss to a new server. The test still loses one file of each kind, with the same limits, and two others cover the carried one. |
| `TestFleet`'s ceiling on clones was doubled | **Rejected.** The test was right: over 17 runs of each build, clones' p90 after all servers restart went from 33 to 60 ms, at the median. 7896fea took back that change and its figures. |

## What it can miss

Bugs planted in the server showed that a short run with every fault is a blunt tool. In 90 s at 800 operations a second
it missed a read that joins one in flight (caught with `--only slow-storage --tier slow`), and two bugs in collection.
The [simulation](simulation.md) is the better check of such narrow races.

The extended check was tried on three planted bugs. In 90 s it caught `sweep-ignores-forks`, through LFS objects and the
audit, and missed `checkpoint-forgets-ids`. It caught `push-ignores-collection`, which had always been missed, with 33
violations of `whole`, in a run that slows the store and shortens the window so that many more revivals meet a
collection. That is the run called *collection*:

    kedge-lab torture --duration 150s --servers 4 --rate 800 --tier slow --retain 2s --repos torture/a,torture/b \
        --only slow-storage,lose-committer-answers,isolate,stutter-committer

The rules `binding`, `revoked` and `true-feed` are shown to fail by written histories, not by planted bugs.
