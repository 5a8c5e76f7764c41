# What upkeep costs

Topic: upkeep.

2027-01-05. The first section is from after [the changes to the rules](../decisions/upkeep-rules.md), and replaces those of the later figures that it repeats.

## After the changes

Each is one run of 46b3d14, or of a build a few minutes from it, at a load of 50 to 160 on 32 cores.

**Writes without large pushes,** for each byte pushed, over 25 minutes:

    kedge-lab bench --start KEDGE --servers 1 --seed 1 --scale reference --large-share 0 --reads 0 --quiet --git-loops 0 --duration 25m

| | folds | merges | derived files | checkpoints | upkeep | the log | all |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 1.3 | 2.0 | 0.8 | 0.4 | 4.4 | 1.6 | 6.0 |
| now | 1.3 | 1.1 | 0.75 | 0.4 | **3.5** | 3.2 | 6.8 |

Upkeep's are within the goal of 5, and should level off near 4.5 after some hours. **All writes together have risen.** Small pushes are now carried in the swap as well as written in their
record, which we take the earlier run not to have done. Records are 1.45 of the log's 3.2, and the rest overwrites the index.

Upkeep's steps ran for 850 s of the 1,500, waiting included, so they took under 0.6 cores. In one heap profile they held 225 MB. The whole server peaked at 1.5 GiB of heap.
The loop's p99 with and without upkeep was **not measured again**.

**Real histories,** by `kedge import`, and then nothing until upkeep had ended. Stock is after `git repack -adbf`, with a commit graph.

| | Flask | curl | Django | Git |
|---|--:|--:|--:|--:|
| the server's CPU for the import, s | 0.9 | 12.7 | 29 | 33 |
| `git index-pack --strict`, s | refuses it | 16.2 | 32 | 42 |
| the upkeep that follows, s | 1.6 | 25 | 39 | 63 |
| the first `gc`, which marks everything; the next, s | 0.15; 0.02 | 5.4; 0.05 | 6.3; 0.07 | 16; 0.11 |
| the bucket against stock, imported | 1.14 | 0.82 | 0.95 | 0.96 |
| pushed singly | 1.17 | 0.81 | | |
| committed through the API | 1.22 | 0.88 | | |

The last two rows are from `kedge-lab reads --dev-arg=--retain=1m --settle 55s --load-for 2m`, with no `gc`, so of curl they have only what arrived in two minutes.
On each import, `kedge verify` checked the derived files.

**500,000 commits,** 6.9 million objects in 1.5 GB. The lab pushed them as an import does, in 13 slices with the default branch last, since stock's copy was not ready in time.
Upkeep **ended by itself, but after 38 minutes of CPU,** of which checking the pushes took roughly 4. One rewrite, of 1.47 GB, took 21, and the derived files most of the rest.
It runs on one core. The bucket then held 1.67 GB, which is 0.71 times stock's. The server's heap peaked at 1.4 GB, its caches included. We did not run `gc` on it, nor load it in the other two ways.

**A push of 2.17 GB** in 550,000 objects peaked at 160 MiB of heap in use.

**Small idle repositories,** by the same command as below: 4.8 and 4.9 requests to create one, against 4.6 before the day's changes, none while idle, and 3.6 to clone on both builds.

## Earlier figures

Only the table of the loop is from a quiet machine, and from a build with the cache of blocks.
The rest were taken once each, at a load of 60 to 150 on 32 cores, so trust their bytes and CPU and not their times.

### Missed

**Without large pushes, all writes come to 6.0 times the bytes pushed,** against a goal of 5. Upkeep's own are 4.4, and should be expected to pass 5 once
packs of 400 MB are merged, which takes hours and was not run.

    kedge-lab bench --cluster DIR/cluster.json --scale reference --large-share 0 --reads 0 --quiet --git-loops 0 --duration 25m

| the log | folds | merges | derived files | checkpoints |
|--:|--:|--:|--:|--:|
| 1.6 | 1.3 | 2.0 | 0.8 | 0.4 |

A pushed object has about 250 bytes, so its row in the index adds a third each time that it is written. Each level of merging writes it once
more. The derived files are nearly all the snapshot pack, 100 MB every five minutes. Nothing was changed: merging at 16 times would save a level but
[leaves up to 180 packs](../decisions/merge-policy.md), and an older snapshot pack makes every depth-1 clone dearer.

**A small repository that has just had a round** makes about 7 more storage requests than before derived files, once: 480 against 472 for
100 pushes. Each step of the quiet work reads the index. With 3 or 60 pushes there is no round.

**`gc` marks everything again** once a deletion or a forced push has expired. That takes 0.2 to 12 s of CPU for the histories below.

### Met

**The loop.** Four servers, `kedge-lab bench --scale reference --duration 90s`, three runs each in turn. *Without* is a build in which commits
start no upkeep. Its first and third runs waited for the host's processors, so its second is the fairest.

| | with upkeep | without |
|---|---|---|
| the loop's p99, ms | 166, 176, 168 | 226, 173, 191 |
| all writes, for a byte pushed | 2.1 | 1.1 |
| upkeep on the primary, by its profile | 0.13 to 0.14 cores; 330 to 370 MB | |

Each run has folds, checkpoints and time for one merge, but no collection. Over the 25 minutes above, with merges of 400 MB, upkeep
took 0.27 cores and at most 524 MB of live heap, counting what folds put in the server's cache of objects.

**Real histories.** `kedge import` in one push, then nothing until upkeep had ended.

| | Flask | curl | Django | Git |
|---|--:|--:|--:|--:|
| the server's CPU for the import, s | 1.0 | 12.6 | 29 | 33 |
| `git index-pack --strict`, s | 1.3 | 22 | 41 | 53 |
| the upkeep that follows, s | 2.4 | 22 | 44 | 52 |
| the bucket with derived files, MB | 9.6 | 89 | 193 | 170 |
| stock Git after `git gc`; after `git repack -adf` | 13.2; 8.2 | 139; 99 | 312; 188 | 337; 163 |
| `gc` of the unchanged repository, s | 0.05 | 0.05 | 0.06 | 0.07 |
| a full clone's bytes against stock Git, pushed singly | 0.94 | 0.58 | 0.76 | 0.87 |
| the same, committed through the API | 0.91 | 0.42 | 0.80 | 0.90 |

The last two rows are from `kedge-lab reads --history PATH --arrival ARRIVAL --kind full --refs 0 --load-for 3m`, so of the larger histories they have only
what arrived in three minutes.

**`gc` after one small push** to curl took 3.0 s, since any change had everything marked again. Now it marks only the packs that are newer
than the last full collection, and takes 0.07 s.

**A push of 2.1 GB** in 550,000 objects peaked at 181 MiB of heap in use.

**Small idle repositories** get no derived files. By `kedge-lab tail --servers 2 --count 400 --dev-arg=--idle-after=3s --idle 12s`, one takes 4.0 storage
requests to create, none while idle and 3.7 to clone, both now and before derived files.

## Heuristics

Fifteen of upkeep's heuristics were each taken out in turn, and seven left the package's tests passing. Two of those are gone: a fold of the
last few pushes when a repository fell quiet, and a larger threshold for the commit graph while pushes go on. Three now have tests. Two
have none in that package yet: the round that any server runs when no one has led for long, and a fork's wait for the primary's next checkpoint.

## The bucket against stock Git, on earlier builds


    bin/kedge-lab size --start bin/kedge --servers 2 --git-loops 0 FLAGS

runs the benchmark, deletes its branches, waits out a retention of 20 s and runs `kedge repo gc`. It compares the whole
bucket with a mirror after `git gc --prune=now`. Each was run once.

| flags | before `gc` | after | stock Git | ratio |
|---|---|---|---|---|
| `--files 20 --commits 30 --refs 0 --large-share 0 --branches 500 --pushes 250 --reads 0 --duration 90s` | 41 MB | 600 KB | 210 KB | **2.85** |
| `--files 20 --commits 30 --refs 0 --large-share 0 --branches 20 --duration 60s` (251 requests found no idle branch) | 2.0 MB | 218 KB | 147 KB | 1.48 |
| `--pushes 250 --reads 250 --branches 5000 --duration 180s` | 948 MB | 2.69 MB | 2.29 MB | 1.17 |
| `--duration 60s` | 65 MB | 2.08 MB | 2.01 MB | 1.03 |
| `--scale reference --duration 180s` | 2,387 MB | 239 MB | 299 MB | 0.80 |

"Before" is what would stay until the next pushes or the weekly sweep.

## In sum, up to 21e623dc

Two goals are **missed** in some settings:

- Upkeep should write at most 5 times the bytes pushed. With no large pushes at all it wrote 3.5 times over 25 minutes. But with the log's own writes, of which half overwrite the index, that is 6.8.
- The bucket should hold at most 1.5 times what `git gc` leaves. A checkpoint remembers the verdicts of the last 16,384
  entries, about 400 KB, so a repository of 200 KB that has had that many pushes holds 2.85 times.

| | |
|---|---|
| upkeep on the primary, at 250 pushes a second | under 0.6 cores on an overloaded machine; on an earlier build, 0.14 to 0.27 and up to 524 MB |
| the loop's p99 at that load, with upkeep and without, on an earlier build | 166 to 176 ms; 173 to 226 ms |
| all writes at that load, over 90 s, on an earlier build | 2.1 times the bytes pushed |
| an import's CPU, on three real histories | 0.8 to 0.9 times `git index-pack --strict`; then about twice as much again, in upkeep |
| the bucket afterwards, or after single pushes or API commits, with no `gc` | 0.8 to 1.2 times what `git repack -adbf` leaves |
| upkeep after an import of 500,000 commits | about 35 minutes on one core. It rewrites the 1.5 GB once, and leaves 0.7 times stock's bytes |
| `gc` when nothing has changed, or after a small push | about 0.1 s of CPU or less. The first after an import marks everything: 16 s for Git's history |
| a push of 2.2 GB | 160 MiB of heap |
