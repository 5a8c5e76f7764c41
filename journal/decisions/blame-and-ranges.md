# Blame, ranges, globs and LFS content, without a clone

An agent had to clone to learn who wrote a line, and to download a whole file to see ten lines of it. A search took one folder, and an LFS file came as its pointer.

## Blame

Each line goes from a commit to the first parent that has it, as in Git. Commits are taken by level, so each is seen once, and the changed-path filters skip those that leave the file alone.
Two details of Git's are kept, since they decide some lines: a rename is sought for this one file, with no rival, and equal blocks of 1 KiB at the end are cut before a diff.

The answer has no pages, since each would walk the history again. It has bounds instead, and `lines` asks for less. Nothing is cached. There is no `-w`, `-M`, `-C`, `.mailmap` or list of commits to ignore.

The first version was right, and slower than Git on the worst files. Git's own `diff.c`, in a history of 83,404 commits:

| change | ms |
|---|--:|
| `git/diff` as it was | 1,430 to 1,450 |
| Lines keep their numbers from one version to the next, and only a line that differs from the expected one is hashed. | 1,040 to 1,070 |
| Equal lines are compared in blocks. | 740 |
| Indents are measured on demand, and sliding skips unchanged lines. These two were not timed apart. | 500 to 520 |
| Git 2.56 | 860 to 950 |

Diffs and landings share that code. Files drawn at random, over HTTP, against Git 2.56 with a commit graph and changed-path filters:

| history | files | median, ms | Git's | all, s | Git's | files that differ |
|---|--:|--:|--:|--:|--:|--:|
| Kedge's | 600 | **13** | 6 | 8.0 | 4.7 | 0 |
| Go's first 20,916 commits, with the move of `src/pkg` | 200 | 15 | 30 | 3.1 | 7.0 | 0 |
| the same, straight after its import | 150 | 26 | 34 | **15.2** | 5.9 | 0 |
| Git's | 250 | 15 | 64 | 4.9 | 21.2 | 0 |

One server ran on three cores of a busy machine. Each request waits 10 ms for the store, which is most of a small blame. After the import some took 570 ms. We take that for the time before the filters were built, but did not check.
300 generated histories with merges of up to three parents, renames and ranges also agreed, half with Git 2.39 and half with 2.56.

## Globs

They use the matcher of `.gitattributes`, and its steps count towards the end of a page. The comparison found one thing that we had not known: in a tree, Git also takes a glob's first folders for plain names, so `[id]/*` finds `[id]/a`.
Kedge does so for up to four folders from the first wildcard on. A malformed glob is refused, where Git takes it for a plain path.

In Git's tree a search takes 130 ms, with `**/*.h` 22 (Git: 18), and with `xdiff/*.h` 12, since folders that cannot match are not read.

## Ranges

A file is streamed until its range has passed, so memory does not grow with it. `http.ServeContent` would need a reader that seeks, and sends its status before the first read can fail. It is the tests' oracle instead.

| of a file of 97 MB, in ms | in Git | in LFS |
|---|--:|--:|
| the first bytes, or lines | 11 | 43 |
| the last bytes | 280 to 360, since zlib cannot seek | 43 |
| the last lines | 390 | 420 |

## LFS content

A pointer is followed only where a checkout would follow it, which is with `filter=lfs`. Anyone can push a pointer to anything, so it gets two checks:

- Its object is looked up in the repository's own catalog, by the call that a download uses. So a fork does not reach what its parent uploaded later.
- Its size is compared with the stored one first. Reading that many bytes and checking the hash would let a false size mark a sound object as damaged, for every fork.

An archive looks up all its objects before its first byte, and reads 32 at a time. One of 1,050 objects and 70 MB took 0.9 s, and `git archive` with the objects on its disk 2.2.
Unlike Git, it does not apply `export-subst` to such content. A part of an object cannot be checked against its hash.
