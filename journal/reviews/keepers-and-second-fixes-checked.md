# The keepers, and the fixes beside them, were checked

2027-01-10. Two independent checks ran the real programs as separate processes.

## The changes for speed

Nothing was found, on ab9cf938, 99a39108 and f7ba9e6b. Seven runs on 19 to 22 servers, and one on 103, made about 15,000 pushes, 21,000 checked fetches, 20,000 loans, and 2,900 attempts on a purged object or another repository's.
Keepers were killed, wiped and paused, and their caches damaged. The store hung, failed and throttled. One cluster had nine servers of 81d06a91.

Not tried: a corrupted loan, since no damage reached a borrower's check; a mirror's withheld objects in a crowd; a suspension during a draft; partitions between servers. The later changes to priming and to what keepers hold had no check.

Leads, from reading:

- A pack that is drafted on a stale server can overlook a have. It is then larger, but right.
- A draft begins before the caller's access is checked. So an anonymous fetch of a busy private repository causes reads, and loans that are charged to its owner, for the length of one read of the index. No byte leaked.

## The fixes of wrong answers

Five new bugs were found, all caused by those fixes, and all are fixed: a view that another agent could block, an amended squash, an administrator's push of a withheld value, and two in the refusal under an unsafe lifecycle rule. **Their fixes have had no check of their own.**
Of three leads, one was fixed, one is a documented change, and one was [fixed later](../bugs/fixed/early-fork-serves-a-dropped-lfs-object.md). That check struck no faults under load, and dropped no writes.

It judged seven replaced tests. Five are as strict or stricter, and `TestDoor` is negligibly weaker. `TestPassesFindBytesThatChangedUnderTheirVersion` allows 30 days, where the expected failure wanted the next pass.
`TestMarkOnAnotherChangeStopsNoLanding`, and the simulated fleet's names of warm servers, were read by someone who did not change them, and are as strict.

## CI

| commit | result |
|---|---|
| ab9cf938 | A shared sweep took 15.04 s of 15, since a collection had gained a read. That read is now spared. |
| 06aff1e8 | `TestFleet` had 304.5 MB between peers, of 301.2 allowed. [Keepers now read less.](../decisions/keepers.md#a-new-repack-is-left-to-settle) |

`TestSnapshotPackIsReadOnceThroughACacheThatCannotTakeIt` failed twice on an overloaded machine, and not in 120 repeats. It was not traced.
