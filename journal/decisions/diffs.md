# Patches come from an anchored diff

Topic: around Git.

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
