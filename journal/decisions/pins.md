# Forks share pins, which shrink in place

Topic: around Git.

2027-01-08. This replaces [holds](forks.md). [A later entry](cheap-forks.md) lowers the costs that are measured here.

## The problem

A hold was an entry in the parent's log with a copy beside it. It was narrowed in one of those places, and matched by the fork's name.
[Four](../bugs/fixed/release-overtakes-restored-fork.md) [open](../bugs/fixed/successor-needs-unheld-table.md) [bugs](../bugs/fixed/parents-loss-stops-forks.md) [remained](../bugs/fixed/slow-forks-under-overload.md), two of which lost data.
Every hold listed every pack in the parent's state, so a parent that changed between forks could be forked 359 times. A fork waited for a checkpoint of its parent, for 0.4 to 4 s.

## The choice

[The design](../../internal/README.md#forks) has the protocol. We modelled it first. Spin finds no loss in 9.1 million states, and finds each of 13 planted mistakes.
A run has a second fork or an operator who puts an index back. With both, we stopped it at 117 million states, with no loss so far.

The plan was for a pin with a fixed list, which once closed never became live again. To narrow, to fork a fork or to undelete would each have made a derived pin. Three things changed, all by reasoning:

| question | planned | built | why |
|---|---|---|---|
| narrowing | a new pin, sorted after its source | a swap of the same pin | A shared pin would have needed an entry in each member's log. With no derived pins, no paged listing can miss one. |
| a closing pin | never live again, so a push copies the files | whoever relies on it swaps it to live | The releaser's last step is a swap, so it fails. Only an empty pin is deleted, and that never grows. |
| a membership | an empty key | marked before it is deleted, and then never used again | A deletion cannot be called back. Without the mark, the model loses a push to a fork that is put back. |

A fork "borrows the records after a checkpoint", but a fixed list cannot name records that are yet to be written. One pin for each fork of a busy parent would give its sweeps 360,000 more to read every hour.
So a server that sees a parent change between two forks within a minute pins the parent's whole open generation. That keeps the generation's garbage until the pin is narrowed. A routine collection does so if it has under 256 members, and `kedge repo gc` always.
Where forks are that frequent, pins of their own would have kept nearly all of it too.

The refs that the parent has changed since its checkpoint ride in the fork's entry. Only refs that were changed in bulk make a fork wait for a checkpoint.

## What it costs

- A push to a fork reads its membership and its pin, where it read two indexes. Those who want one key share the next read, and the servers divide among eight pins.
- A fork of a busy parent names the small packs since the last fold, one by one.
- A fork's entry is no longer a barrier, so it rides in the index. It still waits until its membership is settled, which costs a swap.
- A pin is stored once, where a hold was stored twice. If the bucket loses one, `verify` says so, and the fork's next push or collection pins or copies its files.
- A membership whose write lands after its pin was deleted, or whose maker dies just then, is an empty key that nothing deletes.

## What we measured

These are from four cores of a machine that others were loading heavily, with 30 ms a write and 10 ms a read, one run each unless it says otherwise.

| | result |
|---|---|
| requests about forks, with 10 and with 20,000 memberships (`TestParentOfManyForksCostsNoMoreThanOfTen`) | none for a push to the parent, and 29 for its collection and sweep, in both |
| a quiet parent, on one server under a fake clock | 130 ms if the pin exists, and 200 if it is made. Passing the membership's tag to the committer has since removed one read from the first. |
| `kedge-lab many --forks 10`, 3 servers | p50 171 ms, p99 306 |
| `--forks 450 --s3-limits` | 231 a second for each core, and 12.8 requests each with its clone. The busiest key was the template's index, at 361 reads a second. |
| forks of a small repository that takes 250 pushes a second | 30 a second on 2 servers: p50 216 ms, p99 1,357. 60 a second on one: p50 248, p99 456, but in another run 101 of 1,232 were refused, and 884 pushes failed. |
| the same, 100 a second, three runs | The four cores were saturated. From 869 to 2,258 of 5,000 pushes failed, and none without forks. |

Half of a quiet fork's time is the settling of its membership: a swap that links nothing, and a read-back. Without it a rollback of the bucket could leave a fork with no files, so it stays.

A fork of a busy parent is dear because its entry names every pack since the last fold, which was up to 2,900. That is about 10 ms of CPU, and over a megabyte in its replica, which now counts against the memory budget.
Not tried: a list of those packs that forks share as they do ref tables, and folds that come sooner while a repository is being forked.

## Lifetimes

Branches expire when their repository is collected, and an idle one is collected once a week. That is too late for a fork that is to last an hour, and a timer for each would break "idle costs nothing".
So each leaves an empty key whose name begins with its time, and one server lists the due ones every minute. The key is a hint: the fork's log has the lifetime, and its dates decide. If the key is lost, the weekly sweep deletes the fork.
The lifetime is no setting. Settings are copied between repositories and come back with an undelete, and either would delete a repository that nobody meant to.
