# Grep shows the matcher only the lines that have a clue

Topic: around Git.

2027-01-05. This stands.

A search of 100,000 files must be no slower than `git grep` at a commit, and a stranger's pattern must not stop a server. Go's regular expressions take linear time, which
settles the second, but they are slow. An index of trigrams would be quicker than any scan, but it is one more derived file for every repository. It was not built.

So the pattern is first read for *clues*: a few strings, of which every match contains one. A file is scanned for those, and the matcher sees only their lines. A fuzz test
checks that no clue hides a line. The traps are in ignoring case: `k` also matches the Kelvin sign, and `s` the long s. Up to 8 goroutines take files in order, under flow
control, and read through a cache of their own. A line that is long enough to take milliseconds is matched through a reader that can be stopped.

These are 100,000 real source files of 236 MB, as seconds taken / seconds of CPU, the middle of three runs. The machine had 32 cores and a load of about 100, so trust the CPU.
Kedge's times include HTTP and the read of the index. All the answers were the same as Git's.

| pattern | lines | Kedge | Git 2.39 | Git 2.55 |
|---|--:|--:|--:|--:|
| `ErrShortWrite` | 31 | 0.70 / 2.9 | 5.9 / 8.2 | 5.4 / 8.3 |
| `deadlock`, in any case | 445 | 0.79 / 2.9 | 6.2 / 8.4 | 6.4 / 10.5 |
| `func \(.*\) (Flush\|Sync)\(` | 87 | 0.68 / 2.4 | 6.0 / 9.1 | 5.8 / 8.8 |
| `[A-Z]{30}`, which has no clue | 512 | 1.23 / 6.7 | 6.4 / 13.1 | 7.4 / 12.9 |

## Short ids

A pack's index is a salted hash table, so it cannot be searched by prefix. Hashing only an id's first digits would allow it, but then anyone could fill one bucket. So a short id
reads every index, under flow control. It needs 7 digits where Git takes 4, since a reader could otherwise try them all, and find commits that no ref reaches.

## Two repositories in one request

Comparing across forks needs two snapshots, one after the other. [The door's test](one-door.md) failed the new route at once: the second repository could be deleted and made again while the
first was read. Both callers are now bound when the request arrives.
