# A simulation of the servers, and what it found

Topic: checking.

The commit, freshness and collection code is a handful of goroutines and timers whose bugs need a particular order of
events. Real processes meet a few hundred faults in ten minutes and cannot be asked to meet the same ones again.
`lab/sim` runs the real `commit`, `replica`, `push` and `maintain` packages for 2 to 5 servers on a fake clock,
store and network. Its package comment says how to run it. All figures are from one shared 32-core machine.

    go test ./lab/sim -run Schedules -seeds 3200 -v

takes 32 s (11 CPU-minutes) at 800bfbe: 106,940 faults, about 300,000 storage calls that went wrong, 182,207
acknowledged pushes, 6,008 of unknown outcome, 365,840 reads, 10,265 collections, 1,089 revivals of expired commits
and 2,493 forks. Seeds up to 7,499 passed just before.
A long run fails if any of a list of such events never happens.

## Choices

**A referee, not a search.** It sits inside the fake store and sees each swap land, so it knows the true order and
checks each answer as it is given. It is stricter than linearizability needs: a read must include all that was
*committed* before it began, acknowledged or not. The outside view, with a search, is `kedge-lab torture`'s.

**A process for each schedule**, with one thread and no garbage collector to speak of. `testing/cryptotest` seeds a
whole process, and a use of an unmapped file kills one. The product's only concession is `internal/base/random`, which
draws its jitter from `crypto/rand`.

**A wrong guess: more faults test more.** The first version had about 110 faults a schedule, and 22 pushes got
through; there were 2 rescues in 64 schedules. With 33 faults, 57 pushes do.

## How well a seed replays

Not perfectly. Go fires timers that are due in the same instant, and cancels a context's children, in an order that no
seed controls, and a system call can let another goroutine go first. `-run Repeat` runs seeds twice and compares
every event, to the nanosecond and the nonce:

| | identical |
|---|---|
| delays hashed from the seed, the time and the call | 99 of 200 |
| and messages hashed by content, and goroutines that wake together parted by nanoseconds | 177 of 300 |
| and calls that fail together parted too, and the product's retry pause jittered | 277 of 300; later 280 of 300 |

Failures do better, since most come before the first such tie. With three of the planted bugs, 88 of 900 schedules
failed, and all 88 failed again in each of three reruns. In case one does not, every failure prints its whole story.

## Bugs found

| bug | found by | fixed in |
|---|---|---|
| A copy that was still downloading reported a reachable object **missing**: it held it as a delta, and the base's pack was collected before it arrived. | the simulation, 1 schedule in 600 | 2d51f56 |
| A server cut off from storage leaves its own ranking and could take its child as its parent. Heads then **circled without end**. | suspected on reading; the simulation's bound on messages, 1 in 600 | ac4fb47 |
| A cold copy waited 250 ms on a peer for each page, manifest and memory in turn: 3.6 s for a small repository. | the progress check, 2 in 1,000 | f59ad3c |
| A page was awaited for a whole second from a parent that was gone, with pushes waiting behind it. | the peerless race, 2 in 2,000 | f59ad3c |
| `Snapshot.Files` read a pack's name without the lock. | the simulation under `-race` | 305e82d |
| One failed write or read of a marker **starved** a peerless server's push against a busy committer. | reading, then a test | a95b1fb |
| A committer whose last work was an outdated checkpoint **never retired**. | the idle check after each test of `commit` | a95b1fb |
| A push that waited for a pack which was condemned meanwhile was refused for a missing object. | reading, then a test | 6a706f5 |
| A download that had failed once failed all who waited for it from 8 s on, however well it was going. | reading, then a test | 6a706f5 |
| The log would take a ref name too long for any checkpoint. No receiver sends one. | reading | 2a4eca6 |

None lost or misordered a push. Three other failures were the simulation's own: it counted positions from before a
repository's birth as retained; it began a pause after the faults should have stopped; and it did not allow for a
history segment being swept under a copy that is still rebasing, which `internal/log/history` tells its callers to expect.

## Planted bugs

`bugs_test.go` lists edits to the source, which are compiled in through `-overlay` and never touch the tree. An edit
that no longer matches fails the ordinary tests. A bug counts as caught only by the violation that is listed with it.

    go test ./lab/sim -run Caught -thorough -seeds 200 -v

To put one in the real program:

    mkdir /tmp/bugs && go test ./lab/sim -run CanBePlanted -overlays /tmp/bugs
    go build -overlay /tmp/bugs/trust-gossip.json -o /tmp/bugs/kedge ./cmd/kedge
    kedge-lab torture --kedge /tmp/bugs/kedge --duration 90s --servers 4 --teams 16 --rate 800 --safety-only

Each torture run, at 6a706f5, had 65 faults and about 45,000 operations. With no bug it found nothing.

| bug | schedules of 200 | violations in torture |
|---|---|---|
| `acknowledge-before-swap` | 186 | 263 |
| `trust-gossip` | 170 | 261 |
| `join-read-in-flight` | 39 | **none**; 44 with `--only slow-storage --tier slow` |
| `skip-old-value-in-batch` | 59 | 4,140 |
| `unknown-swap-is-lost` | 42 | 24 |
| `timeout-is-refusal` | 87 | 20 |
| `no-deduplication` | 13 | 17 |
| `collect-without-rescue` | 9 | 1 |
| `link-closed-generation` | 18 | **none**; with only pauses and a delayed write, the closing `kedge verify` fails |
| `push-ignores-collection` | 6 | **none**, nor with only pauses in mid-swap, a delayed write and slow storage |
| `sweep-open-generation` | 81 | none, but the closing `kedge verify` fails |
| `checkpoint-forgets-ids` | 157 | not tried |
| `sweep-ignores-forks` | 48 | not tried |
| `never-adopt` | 25 | not tried |
| `leak-replaced-pack` | 200 | not tried |

The three narrower runs lasted 150 s at `--rate 1000`, and were chosen after the first had missed; the first two
were repeated with no bug, and passed. An earlier run of
60 s at half the load also missed `timeout-is-refusal`. So a short torture run is weak evidence about a read that is
overtaken in flight, and about the moment in which a generation closes. For those the simulation is the check.

## What it leaves out

HTTP, `upload`, the real `cluster` and the S3 client. A pause stops a server's calls and messages but not its timers.
Packs are under a megabyte, so there are no downloads of several chunks, and ref tables never reach the disk. Forks
are read and collected but not pushed to. There are no LFS objects, webhooks or idempotency keys.
