# A push's redirect waits for no read

Topic: the log.

2027-01-10.

## The problem

Behind a proxy, Git's first request of a push is redirected to a URL that holds the log's position. That took a read of the index, and the listing then took another. The floor has only one of them.

## The options

| option | verdict |
|---|---|
| The redirect's read serves the listing too. | Refused. An independent check replayed such a URL, and Git said "Everything up-to-date", falsely. |
| The redirect takes any position that the replica has. | Safe, but it refuses honest pushes. A client that makes a branch, deletes it and makes it again through a server that is behind has "changed it back". The planted bug `redirect-takes-an-old-position`, which allows a second, shows that. |
| As above, and a listing that finds such a change logs its own position under the URL's label. | Not built. A listing that lay in a paused server would log a later position for a POST that was given up. |
| **The redirect takes the position of a read that was sent a moment ago.** | Chosen. A moment is three times the server's fastest read, and at most 50 ms. |

A false refusal needs two changes of one ref that the server has not heard of. The second change alone takes a client two reads and a write. One deletion of the repository is enough too, which [was overlooked](../bugs/fixed/redirect-misses-a-deletion.md), so a deletion's answer now outlasts the longest moment. The clock decides only whether a push is refused with nothing changed, and never whether a late one applies.

The fastest read is used, and not the last, since one slow read would otherwise make the moment longer than a push.

A request that brings its token at once, as with `http.extraHeader`, is redirected in the same way. It used to wait for a whole listing's snapshot first.

## What it gains

One read, on a server that has read within the moment: 10 ms at the reference latencies. A read that is in flight is joined. A quiet repository gains nothing. `TestHeadOfAMomentAgo` has the waits.

## What is left

- Two other clients can change a ref and change it back in one record. A push that begins within the moment after that is refused, if its server has not been sent the record.
- [A distant server's moment](../bugs/open/distant-redirect-refuses-a-push.md) can be longer than a push through a near one.
- Other clients than Git are redirected after their token is known, and still wait for a read there.
