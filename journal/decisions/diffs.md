# Patches have Git's hunks

Topic: around Git.

## First, two libraries

Files are hostile, so a diff must take bounded time on any input. Two libraries that promise this were given files of
numbered lines, with some changed, and two files of 500,000 random lines that are each 0 or 1.

| lines | changed | go-udiff v0.4.2 reports | in | go-internal's diff reports | in |
|---|---|---|---|---|---|
| 5,000 | 50 | 50 | 1 ms | 50 | 2 ms |
| 5,000 | 500 | 4,541 | 4 ms | 500 | 5 ms |
| 100,000 | 33,334 | 99,900 | 98 ms | 33,334 | 88 ms |
| 500,000, random | | 499,768 | 391 ms | 499,999 | 204 ms |

go-udiff was used first (52967f0). It bounds its time by giving up after some dozens of changes, and calls the rest of the
file replaced, which an ordinary reformatting would show. The anchored diff is coarse only where no line is unique.
`TestFilesPatchesAndArchives` keeps the second row.

## Then our own

**We took "no line is unique" for a rare case, and it was not.** An independent check found two edits among 5,000 repeated lines shown as +4998 −4998,
and other counts than Git's for 548 of 4,222 real files.

Merges already had a histogram diff, but `git diff` does not use that one. Nor would a minimal diff agree with it, since Git drops
common lines before it searches, and stops a long search early. So `git/diff` makes Git's choices: those shortcuts, then the sliding of each hunk
by indents. Merges share its texts and its sliding, and fall back on it where every line is common, which used to be a conflict.

| compared with `git diff`, byte for byte | files | different |
|---|--:|--:|
| generated, with 2 to a million distinct lines | 1,002 | 0 |
| Flask, the latest 4,000 commits | 8,344 | 0 |
| Redis, the same | 14,226 | 0 |

| `BenchmarkPatch`: files of 1 MiB, on a busy machine | ms |
|---|--:|
| 90,000 lines, 10 edits | 49 |
| the same, 10,000 edits | 116 |
| 500,000 random lines, of 2 kinds; of 64 | 2,056; 867, and then no patch |

The last row is the price. Git's diff is not n log n, so one file gets 2^27 steps, and is then called large. A page ends once it has used as many.

Renames are paired in Git's order too: equal files, then files that alone share a name, then by score, with Git's hash of lines and its ties.
