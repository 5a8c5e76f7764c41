# A lost file is named, stops pushes, and can be put back

Topic: around Git.

2027-01-05. This stands.

## The problem

An independent check deleted one pack from the bucket. Cold servers retried it for 8 s and said "try again shortly", for
ever. Warm ones went on acknowledging pushes on top of it, and so did a restarted one, from its cache. Nothing could be exported,
not even a position from before the pack.

The difficulty is that a 404 is normal: the sweep deletes files under slow readers. Readers took every 404 for that.

## The rule

A file is lost if the bucket has no such key, or bytes with another hash, and an index read after that answer still links it.
Package `loss` has the rule and the list of files in question. It is apart from the replica, whose downloading is about to be
replaced: a reader only marks its error, and has it judged after giving back its locks and budgets. Judging needs the
replica to advance, which may need the same budgets.

## Who learns of a loss

A warm server never reads the file, so it must be told.

| option | for | against |
|---|---|---|
| Each server for itself | No code. | The warm servers take nearly all pushes, and would never stop. |
| An entry in the log, which makes `Apply` refuse pushes | Exact, on every server, across restarts. | A server cannot prepare an entry when the lost file is part of the log. A reader would need to write. A false entry stops a repository until another takes it back. |
| **A hint to every peer, which checks for itself** | One call to each peer for each finder. Nothing to undo. A false hint costs one read. | A server that is cut off knows only what it reads, and one that starts later must be told again. |

We chose the hint. The limit is in the operations guide. A server that has been told keeps the repository's refs loaded until
the loss ends, and asks again every 5 s and at each push. The first-ranked server then repeats the hint.

## What a restart checks

| option | requests |
|---|---|
| Read every cached file again | All the bytes, so the cache would be worthless. |
| Ask for every linked file whenever a replica is built | Thousands for a busy repository, on each of 400 servers, for files that are being downloaded anyway. |
| **Read the last byte of each file that the earlier run left** | One for each file over 256 KiB, once. It finds a file that is missing or cut short, but not a flipped bit. |

Cached files are named after their bucket's id. We did not wipe a cache of another bucket, or refuse to start on it: after a
move to a replicated bucket it may have the only copy, and the server is needed at once. For the same reason no unused
file is pruned while any file is in question, and a file's name holds its key, so that it can be looked for with no request for
its repository. Two kinds are pruned unchecked: those whose key is too long for a name, in a repository whose name has over
130 characters, and those that only an unused fork still needs.

We first kept the files of an earlier run for a day instead. The simulation rejected that: an idle server must have no files.

## Repair and rescue

`kedge repair` reads the bucket as `verify` does. After each write it asks again whether the file is linked. If not, the sweep's
own rule, in the log of the file's owner, decides whether to delete it. Asking only the repository under repair would have
let a fork delete its parent's file. A hold has keys and no hashes, so a held file is repaired through the fork that holds it.
Of an old record, only the packs inside it that are still listed have hashes to check.

A replica shows a position whole or not at all, and we kept it so. The rescue has a replay of its own, which steps over gaps
and guesses at the pushes after one, as described below. It then walks each ref, with its delta bases. So it needs the
bucket itself, and does not work through `--server`.

## What an independent review found

Each of these has a test that failed first.

| fault | now |
|---|---|
| A loss stopped only the repository that found it. Its parent and forks went on taking pushes on the same file. | Files in question are kept by their owner, and a push asks about those of its ancestors too. |
| The check of a lost page could read a manifest that had just been swept, whose check read the page. Both waited for good, and every push with them. | A check joins no other. |
| A cached file that had grown on the local disk made a sound file "damaged", for good. | The size in the log decides. |
| A lost ref table of a deleted repository stopped pushes to the next one of its name. | Only until that has a checkpoint. |
| On a warm server, `verify` did not read a new fork's ref tables. | It does. |
| Repair put back the LFS objects of a fork that had lost its hold, and deleted them again. | They stay while the repository has that ancestor. |
| One damaged LFS object failed the whole export, after five attempts. | It is left out. |
| The rescue believed the first push to each ref after a gap. A refused one then hid all later pushes, and the entry that logs a refusal deleted its ref. | Any old value is believed unless an earlier push replaced it, and no guess deletes. |
| Without a page, it lacked the objects in that page's records, and so every later commit of the branch. | It reads the last 8,192 records in the bucket, linked or not. |
| Without the manifest, it had only the refs of the last second or two. | It stacks every ref table in the bucket. |
| Without the first record, it looked for LFS objects under the wrong position, and found none. | It looks under every position. |
| Without the verdicts or receipts, it claimed to be complete. | It reports the doubt. |

A fork that loses its manifest or first record also loses the names of its parent's files, so the rescue saves little of it.
Nothing rescues a repository whose index is lost.

## What this does not mend

The drill `restored-in-mid-push` deletes a push's record and pack between their writes and the swap. No server reads
them before the push is acknowledged, so nothing is known. Passing needs a read of both after every swap: one request
more than the 4.5 of a small push, and one more round trip. We did not add it, and the drill stays listed as failing. One run
with this work (seed 1, 8 servers, 2,553 operations) had 130 violations, all of `whole`, and failed the audit. The refusals now name the lost record.

## Cost

Sixty small pushes to one server made 269 storage requests, before and after. A cold clone made 7 before and 6 after.
