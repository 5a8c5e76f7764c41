# One function says what upkeep runs when

Topic: upkeep.

2027-01-10. This stands. It replaces the pacer and the chain of jobs of [upkeep-queue.md](upkeep-queue.md), whose queue, pools and claims stay.

## The problem

Seven things started upkeep, each with its own goroutine, sleeps and map: the committer's pacer, the primary's jobs that queued each other, the primary's watch on its committer,
a replica that stood in, a read that lacked derived files, a fork that needed a checkpoint, and a request for `gc`. Five of them read the log, waited, and read it again, in five ways.
To learn when a job ran, one had to read them all. Only whole servers under a fake clock could test a rule, and a new job had to be threaded through the callbacks of its neighbours.

## The options

- **A table of jobs and their successors, with a flag for each that is due.** The edges are then in one place, but the conditions in another. Not built.
- **A goroutine for each repository, which reads a channel.** An order could not then learn at once which fold to wait for. Not built.
- **One state, and one pure function of it.** Chosen, and the only one that was built.

A trigger notes an event in the repository's state, under the service's lock. `Next` is then asked until it has nothing more. Events carry stamps from a counter, so most rules are one line:
a job *follows* some events if one of them is later than its last beginning. `isObsolete` is the other half, and says which running jobs to abandon. One job, the *look*, reads the log for every rule that needs that.
A repository with nothing to do or to wait for has no state, no timer and no goroutine.

## What changed in behaviour

- The last pushes of a burst get their round at the end of the gap. Before, a committer that had been idle for 5 s no longer counted as leading, so they waited for a second gap.
- A `gc` or a purge abandons a routine collection at any stage, and none begins beside it. Before, only one that had reserved packs gave way.
- A request that was turned away leaves the queue, and only its place is remembered.
- A read that lacks derived files has bad ones dropped at once, on any server. A fork's and a reader's calls to the first-ranked server are orders too, so three calls between peers are now one.
- A long job takes its budget from a recent state, which saves a read of the index.

## Measured

`BenchmarkInjectedPushes` with 10,000 pushes a second for 25 s, on 32 cores, three runs of each in turn. No push was refused. It was not run again after the first change in the list above.

| median, and range | 6fc194ef | 02071127 |
|---|--:|--:|
| most unfolded packs | 18,400 (18,100–22,000) | 17,900 (17,900–18,700) |
| processor seconds | 66 (57–75) | 60 (58–68) |
| bytes written for each pushed | 2.28 in all three | 2.30 (2.29–2.31) |

So folds keep up as they did. No gain was expected.

## What it missed

**The code grew.** The review that asked for this hoped to save 600 lines. The files concerned had 2,243, the graph's aside, and now have 2,540. No numeric constant went.
What a goroutine kept in its local variables and its place in a loop is now a named field with a comment. And no heuristic was dropped, though we weighed three: the pause after a takeover,
the wait for a busy log's own checkpoint, and the sharing of one `gc` among requests. Claims, pools and the slots of small repositories stay too. They limit work, and start none.
The rules are 180 lines in `next.go`, and `TestNext` tries them in a few milliseconds.

## Wrong guesses

- A timer of no duration seemed the plainest way to ask whether a server leads, which cannot be done under the committer's lock. A fake clock fires timers only once everything is blocked, so 150 pushes came before the first round. It is a goroutine.
- The order that says a log is quiet had waited 1 ms for its fold, which seemed to be of no use. Without it, a test failed in one run of 20. The wait had only hidden the late round of the first change above.

## The cost of the package's tests

They took 440 processor-seconds, and ten times that under the race detector. Much of it was idle servers ticking through days of fake time: a server with no replica woke each second, and made sixteen new maps.
It now sleeps for up to a minute, or until a replica is opened. A server that only checks the bucket is stopped afterwards, and a ballast spares Go's collector.
Together that gave 300 s. Under the race detector, a sample of one test in fourteen went from about 235 s to 135. Each figure is one run on a busy machine, and the changes were not timed apart.
