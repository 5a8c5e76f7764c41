# An independent check of the door's test, three late fixes, and the tests that promises name

2027-01-05. It had written none of them. Nobody else has read its own two fixes.

## Changed tests

| change | verdict |
|---|---|
| [`TestDoor`](../bugs/fixed/door-test-misses-an-entry-that-left.md) | Accepted, and stricter. With the door's last check of the token taken out, the old form fails in 16 holds, and the new in those and 3 more. |
| `TestAMistakeStopsTheServerAndSaysWhatToDo` | Stricter: one more case, which fails without its fix, and nothing else changed. |

`TestDoor` could fail a correct server only if an entry left while a call that it does not wait for was held, and only if the server then stalled between its last check and choosing a committer.
So about 640 holds at the bucket were made to last 0.4 s before the token was revoked or expired, and then 4 s unless an entry had left. No entry left during any of them.

One gap is as it was. After a request's first entry, holds at the bucket excuse any change that a revoked or expired token makes. A restore and an LFS upload log several entries.

## The fixes

| fix | result |
|---|---|
| [A restore leaves out shared history](../bugs/fixed/restore-sends-all-history.md) | Staged between the listing and the upload: a forced push, that and a collection, a new repository of the name, a listing that fails, and one that names a collected commit. Each restore was whole, or was refused with "no ref was changed" and worked the second time. **Found:** an old branch that had been merged since was still sent. Fixed. |
| [`gc` of a new repository](../bugs/fixed/new-repository-held-back.md) | Only read. The changed line runs after the deletions, and chooses only what is reported. A name that has had a deletion or a purge still gets the warning when nothing has expired. |
| [A start that fails says why](../bugs/fixed/start-hides-its-cause.md) | Only read. Only an answer with the code `InvalidBucketName` stops a start sooner, and an outage does not give that. The remembered cause changes only the last message. |

The tests of the last two fail with their fixes taken out.

## Rows whose named tests check only a part

About forty tests were read, for the rows on lost data, wrong answers and security. Every test that [the list](../../lab/promises.md) names exists. The fault check's rules were not read.

| row | what its tests leave out | checked with real processes |
|---|---|---|
| `scope`, `no-hint`, `console` | LFS routes, the active view, and a second repository in a query or a body. Ref prefixes are in `TestNoBodyCrossesATokensScope`, which is not named. | 34 such requests, with no token and with an outsider's. A repository that exists, is absent or is deleted gives the same answer. No commit or merge got past a prefix. Held. |
| `formats`, `verify` | `TestEveryDamagedByteIsCaught` damages only a table of refs. | Two bytes of each file of a repository, in turn, under a cold server. Each answer was right or an error, and the bucket was left alone. `verify` failed, unless the byte was in a write's mark. That led to [a record that it skipped](../bugs/fixed/verify-skips-kept-record.md). Fixed. |
| `undo` | No collection comes between the forced push and the restore. | Two collections, and every cache wiped. Held. |
| `dev` | Only the token is seen to survive a restart. | A push survives too. Held. |
| `webhook-limits` | A redirect to a private address. | Only read: no redirect is followed. |
| `strict-api` | `TestPagesMissNothing` is of the console. | Not checked. The API's pages have tests that are not named. |
| `slow-clone` | `TestSlowCloneOutlastsACollection` expects an error for what has outlived the window, so it does not check that a running clone keeps it. | Not checked. The tests of marks in `maintain` are about that. |
