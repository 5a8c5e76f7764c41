# A copy replaces a key only with one that follows from its own

Topic: storage and the cluster.

2027-01-09. This stands. It adds to [the copy's design](bucket-copy.md).

## The problem

The copier made the copy equal to whatever the source seemed to hold. An independent check lost one index and pushed once, and `main` was gone from both buckets. It flipped one bit of `keys/data`, and no server started on either.
Servers helped: they took a missing index for a free name, and a missing key for a new cluster.

## What we chose, and what we did not

| question | chosen | not chosen |
|---|---|---|
| Does a log continue the copy's? | The fingerprint from before the copy's skip, looked for in the state's last 8,192 positions, then in the index and 256 pages. If those are collected, the repository's birth and the copy's last event must match. A mismatch is noted in the copy, since its proof is collected too. | Positions alone: a log that was rolled back passes them again. Failing whenever there is no proof: every nightly copy of a busy repository would fail. |
| Is `keys/data` or `limits/table` an edit, or a loss? | A stamp inside each: a checksum, and those of the last 64 versions. Older builds ignore it. A key with no stamp counts as its own first version, so nothing is migrated. | Keeping every version and letting a server try them: a key that was made anew opens as well as the right one. A second key with the checksum: two writes are not atomic. |
| What does a bad key stop? | That key, the copy's time, and so its pruning. | The whole pass, which would leave 3 million sound repositories behind for one. |
| Was there a log under this name? | One listing before a log's first entry. A file of a later generation, a checkpoint, or a first record with a later one is proof. So is an empty page that is written after the first swap. | Any file: a server that dies in a first push leaves some. |
| A rehearsal? | A copy of a copy posts nothing until a server is told that it is real. A wrong guess that way only delays events. | A flag for rehearsals. Forgetting it does harm that cannot be undone. |
| A record of which a fork links a part? | Each link is checked against the copy's bytes, and only a part that fails is replaced. That mends older copies too. | A note for each record that was partly checked, which older copies lack. |

## What failed

To mark a log's first record, we first wrote it after the swap, under a special nonce. That needs no further key. But six of the committer's tests failed: a lost answer logged the first entry twice, and on a slow store the two writes in turn looked like a dead committer. The empty page leaves the commit protocol as it was.

## What it costs

These are counted in requests, and were not timed.

- A name's first entry waits for one more listing, with its check of the store, and one more write. The empty page stays until the first collection.
- A pass reads the copy's index of each changed repository, and its records whole where it only looked for them. A busy repository's are read once while the copier runs. It swaps its marker once more.
- A new repository with one record costs the copier two more requests.

## What is left

- A rollback was missed once its traces had expired. [Sweeps now keep the fingerprints,](../bugs/fixed/copy-misses-an-expired-rollback.md) so a pass can fail whenever there is no proof.
- A log of one record that an older build began, or whose server died just after its first swap, leaves no proof. Its name can be taken, and the copy then holds its index.
- The list of revocations may begin again, since no token works without it. The copy holds its index.
- An older server drops the stamp, so [below level 7 the copy can tell less.](../bugs/fixed/upgrade-stalls-the-backup.md)
