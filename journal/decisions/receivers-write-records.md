# Under load, receivers write the records

Topic: the log.

Since format 9 such a record [leaves its packs out](bytes-leave-the-log.md).

## The problem

Every pushed byte went to the committer, which wrote it and sent it to four children. At 15,200 pushes of 12 KB a second that is 182 MB in and 912 out, on a link of 240.

## The choice

A server with over 32 pushes under way gathers the next, for 4 ms for each server in the fleet. From 64 KiB it writes their record itself, and sends the committer the link.
That settles it like any file, and links a dozen in a swap. If the record is missing, its generation has closed or the committer must announce, it is declined, and the receiver sends the entries.
Replicas read such records through the owners of their blocks, so each server takes in every byte once, and sends as much. No stored format changed.

| injected pushes of 2.4 KB, 3 servers and the store on 5 cores | accepted a second | p50, ms | p99 | cores |
|---|--:|--:|--:|--:|
| 4,200 offered, through the committer | 4,075 | 172 | 499 | 1.8 |
| 4,200 offered, written by receivers | 4,200 | 143 | 221 | 2.0 |
| 9,000 offered, through the committer | 8,148 | 559 | 1,257 | 4.5 |
| 9,000 offered, written by receivers | 8,936 | 183 | 279 | 3.1 |

The rows through the committer are from a build in which it refused receivers' records by mistake. So they include those wasted writes and the failovers, and overstate the gain.

On 32 cores, with four servers and upkeep running, **both targets were missed.** Of 20,000 such pushes a second, 17,400 to 18,700 were accepted for 15 s, with a p99 of 1.3 to 2.2 s.
Of 15,200 of 12 KB, 11,200 to 13,000 were. The servers used 12 and 19 cores, so the machine was not full, and we did not find the limit.
Each replica applies the log on one core, which took 22 µs an entry at lower rates, so we would look there first. [That was it.](ceilings-of-the-log.md)

Such records fill the index's tail quickly, so it is spilled from 32 of them and not from 84. At 333 records a second it then peaks at 97, and otherwise at 123, where proposers begin to suspect a loss.

## Not built

- **One pack for many pushes,** listed by an entry of its own. Followers would get only its index, and folds would have a hundredth of the inputs.
  But it would hold the objects of any push that the log refuses, and those must never be served.
- **A pack for each push, with only its index in the entry.** Each first use would be a read of its own, and the primary needs all 20,000 a second, where S3 serves 5,500.
  Read a file at a time, every server would soon have every file, since a tenth of the pushes are fetched elsewhere. So followers still get all the bytes.

## Wrong guesses

- **That the first test showed the committer taking a record.** It could not decode the write's nonce, and the receiver then committed by itself, which the test allowed. Only a trace of the swaps showed it.
