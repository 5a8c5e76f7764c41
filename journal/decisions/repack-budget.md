# A repack has a budget, and beyond it only copies

Topic: upkeep.

2027-01-05. This stands. It closes what [repack-allowance.md](repack-allowance.md) left open.

## The problem

A delta of 30 bytes can stand for a file of megabytes, and a push may expand by 4 GiB. The search for deltas had an allowance, but in
proportion to the expanded sizes, and verifying had none. Tests count the work, as bytes allocated or written:

| the push | before | now |
|---|---|---|
| 1,600 deltas on a file of 1 MiB: 197 KiB | its fold made 1,604 MiB | under 267 MiB |
| 300 deltas on a commit of 1 MiB | its fold made 564 MiB | under 150 MiB |
| 120 live versions of a file of 1.1 MiB, each a delta on a dead one | `gc` wrote 129 MiB | under 9 MiB |

Such a fold waited for one turn that all costly folds shared, and its repository's checkpoint waited with it.

## Options

- **Folds never search.** Simplest, but a fold also sets large blobs apart, and merges go round those. Versions of a large file that
  came whole would stay whole for good.
- **Never rebuild an entry that has not changed.** It is sound: the same bytes on the same base give the same object. But rebuilding
  everything is the more independent check of the only copy, and usually cheap.
- **Rest an orphaned delta on a sibling or an ancestor.** Siblings are already tried. A client can make the versions unlike each
  other, so no such rule gives a bound.
- **Refuse to collect such a pack.** One push would then keep every secret in the repository.
- **A budget, with a way out that costs nothing.** Chosen.

A repack may make 1,000 times its inputs' stored bytes, which zlib alone can ask of it, plus 768 MiB, or 32 for a fold. It may write 6 times
as many, plus 48 MiB. If verifying spends the budget, unchanged entries are compared with their originals, and only new ones are rebuilt. If
making the pack spends it, the repack starts again and copies each entry as it is. A fold's copy is searched later by a merge.

A collection can copy only if it keeps the deltas' bases, so it then keeps those, though nothing reaches them. That is the price, and
the server logs it. A copy may also join two chains into one of over 50. It is no longer than it was across the two packs.

Marking and the derived files still read every tree, so their work is not bounded by stored bytes. For that, one owner can take only
two of the three places for heavy work, and 8 of the 12 for folds.

## Wrong guesses

- A fold that needed a body of over 4 MiB at first gave up at once, and large files were written a second time. Now it goes on if no
  other fold holds one, and never waits.
- The first budget threw a finished search away when verifying spent the rest, and had a ceiling of 4 GiB for folds. Loading a generated
  history with 2 million refs met one or the other about once a minute.
- Searching again for clients' deltas of over 8 KiB took 1.4% off a clone of Flask, and nothing off a deepening. It was left out.
