# A client that can be given no position has honest pushes refused

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that causes it](../fixed/user-agent-loses-position.md).
- **Showed:** A push was refused if it made a deleted ref again, or moved a ref from a value that it had left before. After a force-push, so was every landing on that branch. After the name's deletion, so was every push. Each lasted for the retention window.
  An independent recorder, which posts with Go's HTTP client, failed four promises of availability. Of 3,008 such refusals in 40 s, about 2,450 were of branches that come and go, 379 of refs that flip between two values (95 by the API), and 181 in names that are deleted and made again, or in its drills.
- **Cause:** The POST is the same bytes as one that its client has given up, and its listing gave it no position.
- **Fix:** The doubt has three parts, and two can often be settled.
  - *Has the client given up?* The refusal is now a 307 to the same route with the position of the request's arrival. Only a client that still waits follows it.
    It goes to the libraries that follow by default: Go's, and Python's `requests`. Others get the old refusal, since `curl --fail` takes a 307 for a success.
  - *Was it meant for a deleted repository?* Not if it names an old value that the ref never had there.
  - *Is it a copy of one that has applied?* It may be, if an event has the same actor, options and move. It then gets no redirect, since a client that waits may have had it sent twice.
- **Not chosen:** passing every creation or fast-forward to a commit that the log has not seen. A client that gives up a branch's first push, pushes an amended commit and deletes the branch would get the first commit back.
- **Left:** Each of these is the same bytes, on the same log, as a request that a promise says must not apply.
  The exact repeat of a subject's earlier push. After a name's deletion, a push that only makes refs, or has the deleted repository's values. A landing after a force-push: a client that waits may have listed before it.
  And all but the second part for clients that repeat no POST: isomorphic-git, and JGit and Dulwich over plain HTTP by a host name with no `X-Forwarded-Proto`. `--own-connections` spares Dulwich and isomorphic-git.
- **Cost:** Such a request is sent twice, and counts twice against a rate. A library whose redirects are turned off sees 307 where it saw another refusal.
- **Test:** `TestPushWithNoPositionAppliesOnlyIfItsClientStillWaits`, `TestUndatedDeletionAppliesOnlyIfItsClientStillWaits`, `TestOldValueShowsThatAPushIsNotForADeletedRepository`. `TestClientWithNoPositionMakesADeletedBranchAgain` is expected to fail.
