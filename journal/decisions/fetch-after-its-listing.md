# A fetch uses its listing's read

Topic: the log.

## The problem

A Git fetch is a listing and then a POST for the pack, and each waited for its own read of the index. The second read is 10 ms of a loop whose floor is 75,
and one of the four reads in turn of a cold clone. It hardly ever changes the answer: the client names ids that it was given a millisecond before, and an id's bytes are fixed.
All that it can find is a reason to refuse. In a trial that simply dropped it, the loop's median went from 110 ms to 99.

## The options

| option | verdict |
|---|---|
| Mark the connection after a listing, and answer every later POST from the replica as it is. This was the trial. | No. The mark had no end, so a kept connection could be served a purged object for ever, and a want that was pushed after the listing could get a false "not our ref". |
| Answer once from the replica's present state, if it continues the listing's. | No. That state can rest on a peer's word, and its tags go into the pack. It needs a second argument for why that is safe. |
| Keep the listing's own snapshot for the next request, and let the present state only veto it. | Chosen. The two requests are then one long request, and those were always allowed. It costs a timer, and a snapshot for up to 1 s. |
| Let a listing in protocol v2 use the read of the request for capabilities. | No. If `--own-connections` is given behind a pool by mistake, that lists stale refs. The chosen one can then only send an object a second late. |
| Carry the listing's position in the URL, so that it works behind a proxy. | No. It needs a redirect, which costs a round trip, and a URL can be replayed. |

To know what was listed, we could have copied the ids as they were sent. But long listings are sent from files without being read. So the wants are looked for in the kept snapshot, under the listing's prefixes,
through at most 1,024 refs. A fetch of one branch finds it at the first.

A ban, a deletion and a restore each close the generation, which the index shows. So the veto needs no applied state, and never waits.

## What it gains

Confirming reads of a warm server, by `kedge_confirm_seconds_count`. Git 2.39 and 2.56 gave the same counts.

| | defaults | `--own-connections` |
|---|--:|--:|
| a clone or a fetch, in either protocol; a shallow clone in v2 | 2 | 1 |
| a shallow clone in v0, which posts twice | 3 | 2 |

This change was not timed by itself. The 11 ms above are the trial's.

Reads in turn, in a cold clone of a small repository. The middle column is from a trace of the calls to the bucket, and the others are counted from it:

| | before | the fetch uses the listing's read | and packs open before the listing |
|---|--:|--:|--:|
| its pushes are still in records | 4 | 3 | 3 |
| after a collection | 4 | 4 | 3 |

The three are the index, the files that it names, and the listing's read. The last two could overlap if the index named the repository's hash, which the capabilities need. That was not built.

## Wrong guesses

- **The first version saved nothing.** Every POST begins a read as it arrives, which binds it to one repository of the name, and each snapshot waits for that. A POST that follows a listing is now bound to the listing's position,
  which is earlier and needs no read.
- **The read that went had been hiding another.** A collected repository's pack was opened beside the fetch's read. Without that read the clone was no shorter, until the opening moved beside the listing's.
- **A timer is not a deadline.** A server that is paused after the fetch has taken the snapshot has no timer left to fire. So the clock is read last, after every check that can wait.

## The checks

`lab/sim/listed_test.go` bans, deletes and hides repositories between the two requests, and catches six planted bugs. It does not reach HTTP. The tests in `internal/server/listed_test.go` do, in both protocols,
and each of these made one of them fail: keeping no listing; keeping one for a client with a pool; ignoring the view, the token, the deadline, the generation, a hold, the wants or `deepen-not`; and not binding the fetch.
