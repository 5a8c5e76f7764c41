# Each writer looks for its file after the swap

Topic: the log.

2027-01-10. It corrects [trusted writes](trusted-writes.md), which gave up too much.

## The problem

A swap proves that the index is unchanged, and nothing about the files that were written since. `restored-in-mid-push.sh` removes a record while its swap is held. The next swap dropped the index's copy, and the log could not be read again.
The read-backs of format 8 prevented that, but each swap waited for one: a busy committer made 25 swaps a second, and not 32.

## The options

| option | verdict |
|---|---|
| The receiver looks, beside its own read of the index. | That was the plan. But that read is timed to end with the swap, and a committer that is its own receiver makes none. So each small push would wait 10 ms, and a record of 100 pushes would be read 100 times. |
| Read the record back before the index lets go of it. | That is format 8's wait. |
| Look only beside the swap that lets go of it. | An idle log would never be held, and a record that no index carries would get no look. |
| **The writer looks as soon as the swap has ended, and keeps the bytes until then.** | Chosen. |

A small push needs no look before its answer, since the index has its record's bytes. The look runs beside the next swap, and a read is faster than a write. After a miss, no swap begins or is answered until the miss is judged.
If the look is the slower, that swap is answered first. The writer still has the bytes, so it stores the record again and then holds the repository. What it has acknowledged is whole for `kedge bucket resume`.
A record that a receiver stores is looked for by that receiver, so its bytes stay off the committer's link.

A committer lingers for 5 s, so its last look can be that old when the next swap lets go of the record. It then looks once more, beside that swap. A new committer has always read the record first.
A command waits for its looks, since it is about to exit.

**A sound store is never held.** A miss counts only if a second read misses too, and an index that is read after that still leads to the file. Any other failure of a look proves nothing.

The proposer of a pack or a table looks for one byte of it before it answers, as it did for a push's pack. At first upkeep only held the repository then, which kept the replaced files. [That was not enough](../bugs/fixed/dropped-repack-loses-intact-pushes.md): it now looks before the swap too, and keeps the bytes until the second look.

A fork's pins are read beside each push's commit, all at once. Pushes within 100 ms share a check. After a slower commit another check follows the answer.

## What it costs

These are counts of requests, from tests with a fake clock. Nothing was timed on real processes.

| | before | now |
|---|--:|--:|
| reads for each record of a busy log: about 33 a second, whatever its pushes | 0 | 1 |
| the same, if swaps are under 5 s apart and not back to back | 0 | 2 |
| reads for each page, and each record that a receiver stores | 0 | 1 |
| reads of a quiet push, with its upkeep | under 5.6 | 6.25 |
| reads of pins for a later push to a fork, for each membership | 0 | 2 |
| reads for each file of a restore, a repack, a seal or a checkpoint | 0 | 1, and 2 in upkeep |
| waits in series for a push | | no more |
| waits in series for a restore, a step of upkeep, an LFS upload, or a command's change | | one read more |

A record is read whole, which is how damage shows. So its writer downloads as many bytes of records as it uploads.

## What no look can notice

| case | why |
|---|---|
| The writer dies, or cannot read, between the swap and its look. | Nobody else has the bytes, or knows that the write was confirmed. A carried record is still safe, since the next committer writes it from the index. For any other, the push may have been acknowledged: only a wait in series would prevent that. |
| A swap lands after its sender has given up, or an entry is adopted from a marker after its receiver has. | Nobody knows when to look. An earlier look passes, and any number of looks has a last one. |
| The file goes after its last look. | That is [a loss](lost-files.md), and the next reader finds it. |
| The rollback takes the swap too. | The bucket is then one in which the change never happened. [The fence](fence.md) notices that, if a server remembers. |

`restore-at-every-write.py` with `STRICT=1` kills the server with its swap on the way, which is the second case. So it still shows.
[The other writes that an entry rests on](../bugs/fixed/some-dropped-writes-get-no-look.md) got their looks later.

## The checks

The drills `restored-in-mid-push` and `restored-bucket` no longer put back any record. They still put back a pack or a file of upkeep that `kedge verify` names, since their operator pauses the servers as soon as the cluster has stopped.

The simulation drops a record as its swap lands, with no excuse, and wants a hold and a whole log. Its restores come between two storms, where crashes and late landings are the first two cases above. So its referee still puts back a file that is linked across one of those.
