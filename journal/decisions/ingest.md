# Checking a push in time proportional to its size

Topic: refs and objects.

## The problem

A push must be hashed with collision detection, held to the rules of
`git fsck --strict` and proved closed, on the path of every agent's loop. The same
code takes imports of gigabytes, and hostile packs, in bounded memory.

All figures are from a 32-core machine that was busy with other work.

## Small pushes

`go test ./internal/git/ingest -run xxx -bench OneCommit -benchtime 0.5s -count 3`
receives a thin pack from stock Git: a commit, five trees and three blobs. One tree
has 30 or 1,000 entries. The last two rows are one-line edits to a9b6144.

| | 30 entries | 1,000 entries |
|---|---|---|
| as built (68 allocations) | 69-77 µs | 218-236 µs |
| look up every entry of a changed tree | 137-152 µs | 756-834 µs |
| inflate twice, as large pushes do | 100-105 µs | 245-285 µs |

A tree that arrives as a delta on a live tree shares nearly all its entries with it,
and those are known to be closed, so only the others are looked up. The benchmark's
repository has one pack, so it flatters the second row. The shortcut is not taken
when the base is condemned, since what that names may be about to go. Every entry is
still checked for order, duplicates and bad names: a delta can make a duplicate out
of two good entries.

## Large pushes

The history of Git itself up to v2.45.0 is 354,479 objects in 241 MB, with the odd
modes and old habits of twenty years. It is accepted.

    KEDGE_TEST_PACK=/path/to/it.pack go test ./internal/git/ingest -run xxx -bench Import -benchtime 1x

| | three runs |
|---|---|
| Kedge, 8 workers | 7.9, 8.3, 8.7 s |
| `git index-pack --stdin --strict --threads=8` (2.39.5) | 24.0, 25.2, 27.9 s |
| Kedge, `-cpu 1` | 24.7 s (one run) |

Half of Kedge's time is the scan, which must inflate each entry in turn to find the
next. It could overlap the upload, but then a slow client would hold working state;
as it is, one holds only its spool.

Everything that grows with a push (the pack, the tables of entries and ids, large
bodies) is in unnamed, mapped files once it passes 1 MiB. A one-off run with a chain
of a million commits, 3 million objects and a 1 GiB blob, 1.26 GB in all, took 19.8 s
with a peak heap of 20 MB. Only the list of objects revived from condemned packs is
on the heap whatever its length.

A delta whose base or result is over 32 MiB is stored whole, so that every reader can
stream large blobs. Many versions of a huge file therefore take more room than in
stock Git.

## Checking again after a collection

A push keeps the list of live objects that it relies on, with the depth that it
assumed for each base. If they are all still live, it stands. If not, the client's
pack, still spooled, goes through the same steps again. Patching the stored pack
would be quicker, but would be a second way to build one, used only in a rare race.

## What is refused

This section no longer stands: see [object-checks.md](object-checks.md).

Stock Git is the oracle: `internal/git/check_test.go` puts thousands of mutated
commits, tags, trees and `.gitmodules` files before both. `--strict` turns Git's
warnings into errors, so zero-padded modes, which some old histories have, are
refused; odd permissions and tags with no tagger, which it only remarks on, are not.
Kedge is stricter than Git 2.39 about signs and spaces before a date, unknown kinds
of tree entry, names over 4,096 bytes, and the hosts in submodule URLs.

No test exercises the refusal of a SHA-1 collision: the published collisions stop
being collisions once Git's object header precedes them.
