# Whether a repository is quiet is read from its log

Topic: checking.

2027-01-05. It stands, though replicas now read blocks on demand, and no longer wait as is told here.

## The problem

Some upkeep waits until pushes pause: rewriting the whole repository with its newest versions whole, and closing the
generation so that the old packs can be swept. Every replica must download the result.

`TestFleet` failed once in CI. Ten to twenty seconds after 64 servers had restarted, the bucket was written 32 MB (usually 12) and read 728 MB
(usually 21), and the loop's p99 was 4.2 s. The extra 20 MB was the size of the repository, so one server had rewritten all of it.

A server hears only of the swaps that it wins. It took ten seconds without a round being asked of it for a pause in the pushes. That is wrong in three cases:

- **It stood in for the committer,** ran one round, and handed over. This was the failure. Starting the first-ranked server 0.4 s late
  gives the same figures: 32 MB, 768 MB and 4.3 s.
- **A checkpoint was written just before its ten seconds ended,** by `gc` or for a fork, so that no round was due at that moment. Traces showed this in the
  phase "a collection" of three seeds in four.
- **It had just started,** and a read found no commit graph.

The stand-in folded, merged and closed the generation in 0.7 s, beside 100 pushes a second. A replica keeps replaced packs across a
closing only if what replaced them is still live, and the fold's output no longer was. So replicas dropped the last ten seconds' pushes. A push reads
its ref's old commit, to tell whether it is forced, and that was now only in the pack of 20 MB. Pushes waited 3 to 5 s for their parents in
the tree, and then half of the fleet went to the bucket.

## Options

1. **Let replicas keep those packs,** by following a successor's successors. Two runs gave a p99 of 250 and 2,858 ms. The fleet still moved 63 needless copies.
2. **Only the first-ranked server does quiet work.** It misses the second and third cases, and a server that reaches no peer ranks itself first.
3. **Wait until the log has not moved at all.** A repository with a push every five seconds would never be rewritten.
4. **Read the index at the end of each gap.** It costs one request for each round.

## The choice

The fourth. If the log is 64 entries past this server's last swap, another server is committing. It has had a round due, so it owes the quiet work, and
this one stops. That also ends a stand-in's second round, which was decided from a swap ten seconds old. Otherwise the repository is quiet once
its log has grown by fewer than 64 entries in a gap. A server that is told of a missing graph watches the log for one gap first.

With the late start, one run in six then failed in another way: the stand-in and the primary folded the same pushes at once, and wrote 3 MB too much.
One won swap makes a server the primary. So one that finds twice as many entries as make a round due, and has therefore just taken over, now waits a second and
makes the same check before its first round. That stops a stand-in for a swap or two. One that led for most of that second still runs a round.

Before these changes 2 of 72 runs of one seed failed: one in this way, and one by reading 29 MB in the last phase. After them, none of 60 did.
These figures are from when replicas still downloaded whole packs.

Pushes can still resume just after a rewrite has begun. They may then wait for the new pack.
