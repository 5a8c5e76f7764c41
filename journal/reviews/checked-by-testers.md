# Independent testers of the whole system, and of each of the last fixes

2027-01-06. Each tester had the code, the promises and the known bugs, wrote none of the code, and showed each find on unchanged programs, with a control.
Each bug's entry says who found it. **The last testers were still finding bugs,** so the list is not complete. The machine's load was 60 to 600, on 32 cores.

| part | build | finds | runs under faults, with a checker of the tester's own |
|---|---|--:|---|
| The core | 5e7f5dc | 6 | Ten runs with 452 faults broke no rule of safety. In another the harness crashed. Of the 95 promises, 70 held, 18 were broken by known bugs or these finds, and 7 were not exercised. |
| Clients and proxies | 5e7f5dc | 9 | Three runs with 82 faults held. One find [lost data in plain use](../bugs/fixed/helper-push-has-no-position.md). |
| The operator's tools | 5e7f5dc | 12 | Nine held, upgrades among them. One failed by a fault of its checker, and a rolling upgrade from 37349c4 met the documented refusal. |
| Fixes to pushes, clocks and connections | 5e7f5dc | 4 | Doubled pushes that overlapped were wrongly refused, 425 of 1,041. |
| Fixes to caches, records and `repair` | 5e7f5dc | 3 | Five of 18 runs flagged damaged files, probably by a fault of the harness. None lost a push. |
| Fixes to import, export and `repair` | d2443cb | 5 | 65 random histories were imported exactly. |
| Fixes to forks, revocations and connections | 2ec55c5 | 3 | Two runs with 154 faults held, one of them beside dcdfa21. |
| Fixes to flow control, webhooks and refusals | 4fd5665 | 3 | One run held. Under a limit on the rate, 672 of 1,033 doubled pushes were [refused but made](../bugs/fixed/git-push-refused-as-a-copy.md). |
| Fixes to purges, landings and committers | 481550d | 3 | About 1,500 races lost nothing, and applied nothing twice. |
| Fixes to folders, LFS and `repair` | 56616e4 | 4 | 298 kills lost nothing. |
| The seal in a push's URL | b09f18e | 4 | One run held. About 950 cases of clients and proxies. |
| Later fixes to forks and webhooks | a70038e | 4 | Four runs held. One find lost data, and [that fix was undone](../bugs/fixed/parents-loss-stops-forks.md). |
| Later fixes to the seal | d6ab5af | 3 | Two runs held. Beside dcdfa21, behind one balancer, 18 of 80 pushes failed, [as the guide warns](../../docs/operations.md#upgrades). |
| The last small fixes | d6ab5af | 4 | Up to 21 of 180 pushes ended as unknown with [three slow servers](../bugs/fixed/slow-store-makes-rivals.md). |
| That undoing | ba36569 | 2 | Two runs held. One find lost data, on dcdfa21 too. |
| The fix for that | 878a1b6 | 2 | No load was run. One find [lost data, by that fix](../bugs/fixed/namesakes-hold-hides-a-copy.md). |
| The fix for that in turn | d0dd6be | 2 | [Five runs](fault-checks-of-format-4.md#results) held. Both finds lost data. The new one was ended by an undoing, and [the older](../bugs/fixed/copy-vouches-for-swept.md) is open. |

**Seen and not traced:** a damaged copy of a hold was once said to be of a newer Kedge. With one server's writes slowed, at a load of 360, 5% of the pushes to another ended as unknown, and a `gc` took 159 s.
After a slow spell, reads of 2 s twice gave mostly 503, where one run of dcdfa21 gave none. On a fleet of both builds, two forks ended as unknown.

**Leads that nobody tried:**

- An undelete that is cut off, of a fork whose hold is lost with its copy, may take no hold.
- Two imports at once may delete each other's refs for parts.
- Stale copies of holds are read one by one, so many could slow an owner's count or a repair. One that is damaged makes both pass over all.
- One bad read may mark a sound LFS object. If it takes over 15 s to read, batches then refuse it until it is pushed again.
- A drain or a `gc` may wait 11 minutes behind a reader that has stopped.
- A purge that comes just after an entry is stamped may still leave its outcome unknown.
