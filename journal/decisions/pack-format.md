# Stored packs: an index that rides along, and the depth rule

Topic: refs and objects.

## The problem

A copy must follow 250 pushes a second without inflating anything, so a push has
to arrive with its index. That index is paid for on every 1 KB push, yet the same
format must be searched in place with tens of millions of objects. Local bytes may
rot after they are mapped, and a false "absent" is as bad as a wrong object. Git's
own `.idx` starts with a 1 KiB fan-out table, has one checksum for the whole file,
and knows neither types nor pack order, so it was not tried.

## What was built

A real Git pack, then a 38-byte row for each object in pack order, then a hash table
of 64-byte buckets; packs of 16 objects or fewer have no table. Each entry, row and
bucket has its own CRC-32C. `internal/git/pack/index.go` has the layout.

- A pack of 3 million objects has 43.8 bytes of index for each.
- A one-commit push of nine objects and 1,186 bytes is stored in 1,561.
- To stay that small, a commit's level and any other object's size share four bytes.
  The price is that the index does not know a commit's size.

## Lookups

`go test ./internal/git/pack -run xxx -bench Set -benchtime 0.5s -count 3` looks up
random ids in 50 large packs (4 million objects) and 5,000 packs of nine. These are
the ranges of three runs, on a 32-core machine that was busy with other work. The
last two rows are temporary edits of a line or two to a9b6144.

| | hit | miss |
|---|---|---|
| as built: tiny packs share a few heap tables | 0.59-0.77 µs | 1.9-2.2 µs |
| every pack searched by itself | 8.2-9.4 µs | 1,250-1,350 µs |
| as built, without the row and bucket CRCs | 0.61-0.75 µs | 1.8-2.4 µs |

Searching tiny packs one by one is hopeless: each new object of a push is a miss, and
so is an object that was just pushed, in all packs but the last. The shared tables
are immutable and merged geometrically, so an older Set cannot see a newer pack and
readers take no lock. Adding a pack costs 3.5 µs on average; building the whole Set
afresh costs 2.8 ms.

A profile put half of the lookup time in the CRC instruction, which suggested probing
unchecked first and verifying only misses. That guess was wrong: removing the CRCs
changed nothing measurable, presumably because the CRC is merely the first to touch
a cold cache line. So every access is checked, and there is one lookup path.

`TestCorruptionNeverGivesAWrongAnswer` flips a bit in each byte of a stored pack, before and after it
is opened, and accepts only the right answer or `ErrCorrupt`.

## The depth rule

Superseded on 2027-01-05 by [the order rule](delta-search.md).

Packs stay thin, and two servers can accept the same objects at once, each as a delta
on the other. Checking every push for cycles against all concurrent ones would put
objects on the commit path. Instead each stored form records a depth, and a reader
follows only a base of smaller depth. No cycle can be followed, whatever is stored,
and no chain is longer than 50. The cost is six bits in a row, and one duty for
whoever replaces packs: never make an object deeper than it was.

The first rewriter also took a delta's new depth from the packs before it, which
could lower it. 671fbb1 replaced that with a merge that looks only at its inputs.
