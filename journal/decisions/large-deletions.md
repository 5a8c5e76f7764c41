# Deleted names are forgotten by age, never to make room

Topic: the log.

2027-01-05. This stands. It changes how [late entries](late-entries.md) are judged.

## The problem

A late entry must not create a ref that was created and deleted meanwhile. An absent ref stores nothing, so the state kept the
last 65,536 deleted names, and where it could not tell, the push was stale and was prepared again. An independent check
had one client delete 66,000 refs at a time. Each deletion overflowed the memory, so another client's new branch was stale
at each of its eight attempts: 4 of 33 pushes failed.

Our first answer let a stale push put its own names in the table, and gave each subject a share of it. That mended the check, but
a push that created more refs than its share, 32,768 at best, could still be starved. Any table of a fixed size has that fault.

## Options

These were weighed by argument.

| option | why not |
|---|---|
| Keep the last deletion's position for each of 65,536 hash buckets | One such push marks 63% of them. |
| Keep ranges of names in place of forgotten ones | Deletions that are spread over `refs/heads/` cover every new branch. |
| Count only refs that were also created since the entry | A client that creates and deletes gets past it. |
| Keep tombstones in the ref tables for 8,192 positions | Exact. But a quiet repository would list through millions of them for months, and forks would inherit them. |
| Make a large deletion wait for room | Then one client's deletions stop another's. |
| **Remember every deletion for longer than an attempt can last** | Chosen. |

Each deleting entry leaves one sorted list of hashes, 8 bytes a name. A list goes after 8,192 positions, when an entry of its
age would be void anyway. While over 65,536 names are remembered it goes sooner: after a minute by the bucket's clock. A server waits at most
about 50 s for a verdict, so an attempt that anyone still waits for is judged exactly, whatever its size and whatever others delete.
The clock decides only when a push is prepared again. One that reaches back to a forgotten deletion is stale, as before.

## The cost

The memory has no fixed bound: it is what the log can delete in a minute. That seemed to rule this out, until we compared it with what is
held already. Each update of a ref stays in memory until the next checkpoint, ten seconds or so, as an event and as a change to the refs, at about 250 bytes.
A minute of 8-byte hashes is a fifth of that. A repository that falls quiet just after deleting 2 million refs keeps 18 MB in its checkpoint until it is next written to.
An independent check pointed out that a tenant can leave any number of forks so, and that no server counted what its states remember. Now, while idle
replicas remember more than an eighth of `--memory`, the one that remembers most is dropped. Replicas in use are still not bounded.

The shares, the two trees and the watching are gone. A slow push of 242,000 refs among 8,192 deletions takes 0.5 s to apply, as before:
`go test ./internal/log/wal -run NONE -bench SlowLarge`.
