# Drills for the mishaps behind the bugs of 2027-01-05

Topic: checking.

2027-01-05. The fault check had passed on a build with most of [those bugs](../INDEX.md#bugs). It killed, paused and cut off, but no operator made a mistake in it,
the store never gave a false answer, and no request lay unread. [Five drills](../../lab/torture.md#the-drills) now stage those kinds. They found no new bug.

Each was run on 8fbd709, the build before the fixes, or with a fix taken out:

| drill | bug | build | broke |
|---|---|---|---|
| `other-buckets` | [a copy joins](../bugs/fixed/copied-bucket-joins.md) | 8fbd709 | `linearizable` and `whole`, before any server was misdirected |
| | [another store](../bugs/fixed/one-server-on-another-store.md) | 8fbd709 | `no-ghost`, with the other cluster's refs |
| `false-answers` | [any 200](../bugs/fixed/any-answer-taken-for-success.md) | 8fbd709 | `intact`, `listed`, and the audit |
| `given-up` | [late requests](../bugs/fixed/late-requests.md), [late pushes](../bugs/fixed/reposted-push.md) | 8fbd709 | `linearizable`, `private`, `incarnation` |
| | | `?since=` ignored | `linearizable`, `private`, `no-discard` |
| `ways-back` | [a push after a deletion](../bugs/fixed/delete-then-push.md) | a new repository forgets the deleted one | `undeleted` |
| | [a shorter `--retain`](../bugs/fixed/shorter-retain-destroys-history.md), [a wrong date](../bugs/fixed/one-wrong-date.md) | 8fbd709 | `whole` |
| | [no probe](../bugs/fixed/bucket-command-skips-the-probe.md) | 8fbd709 | `linearizable` |
| | [imports](../bugs/fixed/import-leaves-data-out.md), [exports](../bugs/fixed/export-leaves-data-out.md) | 8fbd709 | `copied` |
| `odd-requests` | [the empty file](../bugs/fixed/empty-file-as-delta.md), [skipped refs](../bugs/fixed/unlisted-refs-skipped.md), [`--deepen`](../bugs/fixed/deepen-shortens-branches.md), [foreign keys](../bugs/fixed/sweep-deletes-foreign-keys.md) | 8fbd709 | `well-formed`, `mirrored`, `deepens`, `own-keys` |

**Not caught:** a build that does not ask the socket whether its client has closed. The request's context heard of the close in time.

**The load in CI.** With the whole mixed load, these drills ran out of time on a machine with a load of 450. Some of its clients start by the clock, so they piled up while a long
script ran. In CI the five have only the clients that wait for their answers. `kedge-lab torture drill` gives them all.
