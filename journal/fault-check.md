# The fault check

The only copy of someone's code will live here, so the promises needed evidence that does not depend on the server's
authors being right about it. The check was written from the design, the documents and `--help`, most of it before
there was a server. [docs/torture.md](../docs/torture.md) says what it does; this says why, and what it found.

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

`go test ./internal/lab/torture/check -bench Million` checks a million simulated operations in 4.1 s and 1.2 GB on 32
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
   Relayed requests are now watched and tried elsewhere; no run above has that fix.
3. **A commit that is just being collected gets "try again".** Rule `available`, 5 times in 33,000 fetches of old
   commits, all past the retention window: the answer should be "not our ref".
   No run above has its fix.
4. **Fetches wait 30 s.** Rule `no-starvation`, 122 requests. Those examined were fetches by id through healthy servers,
   begun while the committer was cut off from storage and another server was paused. That one then took 27 s to drain,
   and the fetches ended when it did. In the same run a server with one push pending ignored SIGTERM for 45 s. The cause
   is not known; waiting on a silent peer is the guess.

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

## What it can miss

Bugs planted in the server showed that a short run with every fault is a blunt tool. In 90 s at 800 operations a second
it missed a read that joins one in flight (caught with `--only slow-storage --tier slow`), and two bugs in collection.
The [simulation](simulation.md) is the better check of such narrow races. No run has used separate machines yet.
