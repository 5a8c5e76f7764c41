# Every change names a position, and the log judges it

Topic: the log.

## The problem

Pushes had one rule for late requests. Checks, waits, cancellations, deletions, owners' hooks and limits each had another, or none. Independent checks broke seven of them, one with no fault at all.

## The design

- **Format 7 has the new rules.** At that level every entry names it, and only such an entry changes the new state, so older entries keep their verdicts. Below that level a receiver applies what it can to its own snapshot.
- **A new bucket begins at the newest level.** It is new if it has no index, data key or copy's marker. A level that is set on an empty bucket is taken as given, so that older builds can share one.
- **The receiver reads the events since the position, and the log covers the time from then to the entry.** For that the state remembers *setbacks* by hash, as it does deletions.
- **A position that the caller chose binds at once.** One that a client read by itself comes with `Kedge-May-Race`.
- **A test made from the router** sends each change late, and twice, across a force-push, a restore, a deletion and the name's reuse.

## What was not chosen

None of these was built. Each fell to the argument given.

- **A stale verdict whenever a wait's target has moved.** On a branch that moves at every swap, no wait would ever begin.
- **A row for each rewrite and each ended wait.** The rows would need their own forgetting, and forks share the tables.
- **A second parameter for a position that may race.** An older server refuses an unknown parameter, and ignores a header. With the header, a new client on an old server behaves as before.
- **Refusing a deletion in `Apply` if there has been an event.** Whether a log holds a repository is worked out from the index without replaying pushes, so the verdict cannot depend on theirs. The entry is instead stale unless it directly follows its snapshot.
- **Storing a late report at its old position, without refusing it.** The feed's order would no longer say which report counts.
- **Storing a waiting landing's token.** Whoever reads the bucket could then use it. A hash of each key is enough.
