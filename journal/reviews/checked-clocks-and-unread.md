# An independent check of seven fixes: clocks, revocations, unread requests and others

2027-01-05. It had written none of them.

**Found and fixed:** [a server's wrong clock kept a secret, and nothing could overrule it](../bugs/fixed/servers-clock-puts-off-collection.md). That it can put collection off is still open.
The Go client still [called a change refused that was made](../bugs/fixed/limit-refuses-a-copy.md), if its transport added the token.
**Found, and fixed since:** a store whose clock jumped still [expired a fork's inherited branches early](../bugs/fixed/stores-clock-is-believed.md).

**Taken out:** 15 parts of the fixes, in turn. A test failed for 14. The other now has one, which was seen to fail: `TestDeletedRepositoryIsItsOwnWitness`.

**Staged, and held:**

| fix | what was tried |
|---|---|
| [The second witness](../bugs/fixed/stores-clock-is-believed.md) | 60 pairs of clocks, up to an hour wrong, with a window of an hour. Nothing went early, and `gc` named the clocks whenever it kept garbage. The sweep came back for it. The drill `skewed-clocks` passed, but a window of under a minute asks no second witness. |
| [An idle server's revocations](../bugs/fixed/revocation-lost-with-bucket.md) | With a real server, the list and its copies were put back. It was then stopped at once, or killed after 32 s. Its successor refused the token. |
| [Unread requests](../bugs/fixed/unread-request.md) | Directly, and through nginx and HAProxy: a connection that was idle for 20 s, and 13 s or more before, amid or after the headers. None was refused. After a pause of 13 s each was, unless it had a key. An idle connection and a pause did the same over TLS. The server speaks no HTTP/2, and the kernel's count ignores the date. |
| [The client's refusals](../bugs/fixed/limit-refuses-a-copy.md) | A name that is taken when its position is read, and deleted before a creation or a fork arrives twice. Neither copy applied. |

An honest change is refused in one case: it has no key and no position, and is pipelined behind a request that takes 12 s. It did lie unread, and the 503 is true.
A test with real servers can meet that 503 only if its server stalls for 12 s, which is also how long a verdict is awaited.

**"An idle server is silent"** is a promise about limits, and its test has only their keeper. That still holds. A whole server never was silent: idle ones [list the bucket](../measurements/fleet.md) every 30 s or so.

**Only read, and nothing found:** [the damaged table](../bugs/fixed/damaged-list-forgets-revocations.md), [a fork's wait](../bugs/fixed/fork-waits-without-bound.md), and [batches of deletions](../bugs/fixed/large-deletion-on-a-slow-store.md).

**Suspected, and not staged:** while a store's clock is ahead, the mark of a clone that has outlasted the window is misdated too, and may protect too little.

**Changed tests:**

| test | verdict |
|---|---|
| `TestStoreWhoseClockWasWrongAgesNothingInTheLog` | As strict. Only its name and message changed, and it is still expected to fail. Its old name is now true of collection, which `TestStoreWhoseClockIsWrongEndsNoRetention` asserts. |
| `TestRevocationOutlastsARestoreOfTheBucketWhileAServerKnowsIt` | As strict. It now watches during the wait too, which is when the server reads. Its assertions are the same, and it fails if nothing is compared. |
| `TestCreationThatALimitRefusesDoesNotApplyThroughACopy` | Stricter. It was expected to fail. It now requires the repository, the code and its cause, and fails without the fix. |
| `schemaCheck.compare`, in `openapi_test.go` | As strict. It skips only fields that JSON never has. |
| `held.send`, in `door_test.go` | As strict. It sends the same bytes. |
