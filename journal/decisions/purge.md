# A purge is a ban, and then the collection that we already had

Topic: upkeep.

2027-01-08. This stands.

## The problem

A pushed secret stayed readable for the retention window, and in forks for longer, while `gc` exited 0. Any clone could push it back.

## What we chose, and what we did not

Only the first option of each row was built. The others are reasoned.

| question | chosen | not chosen |
|---|---|---|
| How does an object become unreadable? | Its packs are replaced before the purge returns. Only the list of packs says that an object exists, so no read changes. | A filter on every lookup. It would act sooner, but bitmaps, trunks and copied deltas make no lookups. |
| What is banned? | The named ids. The packs are closed, so once they lack those, nothing that reaches one can be pushed without them. | All that reaches them too. After a day on a busy default branch that is millions of ids. |
| Who enforces it? | The receiver, on the finished pack. The ban closes the generation, so a push that was checked without it is stale. | `Apply`, which reads no pack. |
| What of retained history? | It stays, with holes: collection skips the old values that reach a banned object. The price is that `verify` no longer looks for the old values from before the ban. | Ending the window at the rewrite. That takes everyone's undo, and breaks fetches of other refs. |
| A ref that arrives during the purge? | It is kept whole, and the purge refuses. The ban stays, and only keeps out new copies. | An entry that applies only if no ref has changed, which never would at 250 pushes a second. |
| A deleted repository that has the object? | Refuse, unless `--forget-deleted` gives it up. | Rewriting its packs, which needs a second kind of collection, and a way to change a deleted repository's refs. |
| How do we know that the bucket is clean? | List it at the end. Each older file that can hold objects must be one that a purged repository was seen to use. | Trusting each step. |
| How does a copy learn of it? | A key that is written after the sweep. The copier deletes first, and copies that key last. | The ban in the index, which can be copied before the source has swept. |
| What moves to format 6? | Only the entries and manifests that have a ban. Format 5's servers refuse a field that they do not know. | Every index, as the level was meant to work. Each server would also have read the level every 2 s. |

## What we measured

One run each. Three servers, the stand-in at 30 ms a write, and the load shared three cores of a busy machine. The repository had 50,000 commits, 1.1 million objects, 100,000 refs and 232 MiB.

| the secret is in | the purge took |
|---|---|
| a new push | 1.8 s |
| the one large pack | 81 s: twice 12 s to look for it under the refs, 17 s to mark, 39 s to write. The `gc` that had made that pack took 84 s. |
| a push about 20 s old, with 20 forks, under 100 pushes a second | 34 s, of which 5 s for the parent. No request failed, and the small loop's p99 was 171 ms. |

The search under the refs uses one processor. Each fork writes its own copy of the packs from the secret on, and of those that it had not folded: 25 MB each here.
So an old secret in a large repository with hundreds of forks costs hundreds of copies. Next we would let a fork take over its parent's rewritten packs.

## What went wrong

- A fork that was drafted before the ban, and paused before it had listed itself, landed afterwards with the secret, and without the ban.
  A fork now reads its parent's index once it is listed, beside its other calls, and begins again if there is a new ban. That is one more shared read for each fork.
- An erased fork was taken off its parent's list, and so its own forks could not be found. It now stays listed while it has any. Those that were taken off earlier are a limit that the manual states.
- The first version dropped every derived file, of every fork. A file whose root is still stored cannot have the secret, so those stay.
- A bundle of a position with a purged value answered 503, "try again". It is now 410.
