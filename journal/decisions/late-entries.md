# Entries that land late

Topic: the log.

2027-01-04. This stands, but [deleted names are now remembered differently](large-deletions.md).

## The problem

A server that cannot win a swap leaves its entry in the bucket, for the winner to adopt. If it then dies, the entry stays
there until the repository is next busy, which can be days later. An independent check killed a server in the middle of a
`DELETE`, repeated the request, made a new repository of the same name and pushed to it. The first deletion was then
adopted, and destroyed the new repository. An entry applied at most once, but nothing said what it was meant for.

The same reading gave two siblings:

- A push that creates a branch gets no answer. The client repeats it, and later deletes the branch. The first entry now
  finds its old value again, and the branch comes back. With a deletion in its place, a branch is lost.
- We told the client to "fetch to find out". A fetch that does not show the push proves nothing, while it can still land.

## Options

| | verdict |
|---|---|
| Let an entry expire by time | Not enough. A swap that is delayed in the network lands on an idle repository without any later time having entered the log. Only a write can shut out an earlier write, and no promise may rest on a clock. |
| A barrier entry that voids all earlier ones | Stock Git cannot send one, and any writer could make everyone else's pushes start again. |
| Give the client the entry's id, to spend | Exact, but a client whose server died gets no id. |
| **The entry names the position from which nothing may have changed** | Chosen. The client's own repeat is the write that shuts out the first attempt. |

Each entry has a `Since`. It does not apply if the repository was deleted after that. A push also does not apply if one
of its refs changed after that. A ref stores the position of its last change. A deleted ref stores nothing, so the state
keeps hashes of the names deleted in the last 8,192 positions, at most 65,536 of them; where it cannot tell, the entry is
stale. The advice is now true without any clock: "it may yet apply until one of its refs next changes; push again".

Announced entries are also dropped unread once they are 30 s old by the bucket's clock. That is no promise. It only
makes the surprise rare for a client that does not repeat. It was a minute at first, until one schedule in 10,000 had an
unanswered deletion land 50 s late, when all faults had long ended. Its server gives up after 12 s, so nothing needs longer.

The same position now gives a branch its age, through the log's record of when the bucket reached each position. Before,
the age was the bucket's time less the *receiver's* time, and a server ten minutes slow had new branches deleted.

## Wrong guesses

- **"Refuse such a push as having the wrong old value."** The ref did have another value during the request, so that is
  linearizable. But the simulation holds each refusal against the refs at its own position, and failed within its first
  hundred schedules. The API reports that position, so the stricter rule is worth keeping. The log now says "stale", and
  a receiver whose client is still waiting prepares the push again. A relayed push and an expiry are refused instead,
  since whoever asked for them may be gone.
- **"Counting deletions is enough."** The simulation drafted a deletion while there was no repository, and it deleted the
  next one. The API never drafts one, but the log should not depend on that, and now refuses it.
- The first form of the simulated administrator gave up after a repeat that failed cleanly. Its first attempt then deleted
  the *same* repository 45 s later, which is allowed, and broke the calm phase. It now follows the advice.

## The default branch

It used to be guessed again at every push, so any writer could take it by pushing `main`. It is now chosen once. Our first
version let anyone delete it and leave clones with nothing to check out; the second refused every deletion, which also
forbade emptying a repository. Now an administrator may delete it, and a rename in one push carries it along.

## Why the checks missed these

The simulation had deletions, but its referee took any accepted deletion for right: it had no idea of what an entry was
*for*. No client repeated a request, so refs seldom returned to an old value. It skewed clocks by an hour, but never set
an expiry. With those added, `go test ./lab/sim -thorough -run AreCaught -seeds 300` catches the late deletion in 91 of 300
schedules and the late push in 142. The receiver's clock was caught in 17 of the first 33, and the default branch in 27.

What it still cannot promise: a request that sits unread in a paused server is, to everyone, a request that has not arrived.

## What an independent check then found

- In a busy repository a push is checked while its replica is being confirmed. Its `Since` was taken from the confirmed
  snapshot, which for a slow push is from the *end* of the upload. So a deletion during the upload went unseen, and the
  push began a new repository in place of the deleted one. `Since` now comes from the read of the index.
- Each created ref was looked up in every deletion since. A slow push of 242,000 refs among 8,192 deletions took 14.8 s
  to apply, on every replica. With the names in a tree it takes 0.5 s: `go test ./internal/log/wal -run NONE -bench SlowLarge`.
- `TestCheckpointsChangeNothing` set no `Since`, so the new rule refused many of its entries, and it passed with four bugs
  planted in restoring and rebasing. It now catches those.

One case is open. A relayed push is refused if its ref was created and deleted meanwhile, but only while the deletion is
remembered. After that it is prepared again and applies. Refusing it would fail every slow relayed push of a new branch in
a repository where branches are deleted.
