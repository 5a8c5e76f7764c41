# One identity for a request, and one table of receipts

Topic: the log.

## The problem

Four mechanisms each remembered "done already": entry ids, idempotency keys, landing ids and the labels of Git's pushes. Three had tables of their own.
The label had none, because a new field would have made older servers answer 503. It hid in the last six bytes of a nonce, and each push scanned every
verdict stamped after its listing, twice. In a trial one server took 1,893 and 1,602 pushes a second with that scan, and 3,592 and 2,743 without.
And since the log could not see labels, [a refusal did not stop a copy](../bugs/fixed/git-push-refused-as-a-copy.md) that was already on its way to the log.

## The design

A `Request{ID, Since}` is what the client asked for. An entry or a landing is one attempt at it. The log gives a request one final answer, and every later
attempt is `Repeated`. The ID of a key is its hash. That of a Git push is a hash of the actor, the label and the position, followed by a hash of the first update.
So pushes that share a URL are different requests, a copy that is cut short is the same one, and "has this label been used?" is one look at a prefix.

All answers are rows of one B-tree. They differ only in when they are forgotten, so each row is on one of four shelves.

It deleted `Label`, `Once`, the three tables, both scans, the check before each push left, the push that could never apply, the commit with an impossible
old value, and the wait of 300 ms for a copy that a refusal might have crossed.

| `BenchmarkLabelledPush`: the label's look-ups and `Apply`, with 68,000 entries remembered; in turn, on a busy machine | µs a push |
|---|---|
| 5935a5c | 2,862, 3,470, 5,325 |
| one table | 17, 14, 15 |

## What was not chosen

These were reasoned about, and not built.

- **One row for a request and its entry.** A key is forgotten after an hour, and an entry after 16,384 positions. On a quiet log the hour ends first, and
  the entry, logged again by a paused committer, would be judged a second time. So a labelled push costs two rows.
- **Telling a copy "ok".** Two clients can share a URL, and a user can keep one from Git's warning. A second, deliberate push would then be acknowledged and not made.
  A copy of an accepted push is still told that the outcome is unknown.
- **Queues for the shelves.** They are cheaper than trees. But after a rollback one stamp can lie far ahead of the log, and would keep all the rows behind it.
- **Refusing every push that is older than the oldest row.** At 5,000 pushes a second that is any that takes 4 s. So refusals have a shelf of their own:
  32,768, of which none gives way within an hour. Only a push that began before a forgotten one is refused as too old. That takes an hour, and nine refusals a second.
  A flood cannot shorten that hour. It can only send later refusals to the shelf of entries, where all of them were before.

A wrong guess: that `Index.Alive` could go on skipping records. A client that named a future position could have a refusal remembered across a deletion,
where `Alive` would not know it. Such a request now gets no row.
