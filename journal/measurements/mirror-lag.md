# What the mirror's fixes cost in lag

Topic: around Git.

2027-01-09. Each cell has three runs, in seconds. The builds ran in turn. The attempt is [the record in the bucket](../decisions/push-record.md), which was undone.

| | 392d35b | 61fd4104 | the attempt |
|---|---|---|---|
| into Kedge, median | 0.45, 0.43, 0.36 | 0.47, 0.42, 0.39 | 0.46, 0.53, 0.40 |
| the worst ref | 0.75, 0.80, 0.73 | 0.84, 0.70, 0.61 | 0.82, 0.92, 0.66 |
| `--push`, median | 0.24, 0.24, 0.24 | 23, 26, 18 | **29, 27, 18** |
| the worst ref | 0.38, 0.45, 0.42 | 28, 31, 21 | **34, 32, 21** |

So `--push` lags about a hundred times as much as it did, and does not keep up with this load. Nearly all of that came with [the move to `git push`](../decisions/mirror-plan.md), which compares each ref that it names with each that is listed. Its figure of 5 s was a median of a few passes, and this is one of refs. The record's own cost is not clear from three runs: it was slower in each, by 0.2 to 6 s.

## Method

One `kedge dev` with one server, of the build that is measured, has two repositories with one commit and 25,000 tags. `kedge mirror --follow 100ms` names one of them, and has the other's plain URL. After its first pass, 16 clients make 480 pushes to the source, 48 a second. Each is a new branch with one small commit.

A ref's lag runs from its acknowledgement until a long poll of the target's change feed shows it. Every ref counts, and at the end `git ls-remote` of the two is equal. The cluster, the mirror and the load shared three cores of a machine whose load was over 100, with Git 2.39.5. No deletions were made, so the look for hidden refs is not in these figures. 250 pushes a second were not tried.
