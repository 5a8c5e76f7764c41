# A push's redirect must read

Topic: the log.

2027-01-10. **The design below lost.** It is in a7c8e484, with a patch in 36fa8f22, and has been removed. The last section says why.

## The problem

Behind a proxy, Git's first request of a push is redirected to a URL that holds the log's position. That took a read of the index, and the listing then took another. The floor has only one of them.

## The options

| option | verdict |
|---|---|
| The redirect's read serves the listing too. | Refused. An independent check replayed such a URL, and Git said "Everything up-to-date", falsely. |
| The redirect takes any position that the replica has. | Safe, but it refuses honest pushes. A client that makes a branch, deletes it and makes it again through a server that is behind has "changed it back". The planted bug `redirect-takes-an-old-position`, which allows a second, shows that. |
| As above, and a listing that finds such a change logs its own position under the URL's label. | Not built. A listing that lay in a paused server would log a later position for a POST that was given up. |
| **The redirect takes the position of a read that was sent a moment ago.** | Built, and removed. A moment is three times the server's fastest read, and at most 50 ms. |

A false refusal needs two changes of one ref that the server has not heard of. The second change alone takes a client two reads and a write. One deletion of the repository is enough too, which [was overlooked](../bugs/fixed/redirect-misses-a-deletion.md), so a deletion's answer now outlasts the longest moment. The clock decides only whether a push is refused with nothing changed, and never whether a late one applies.

The fastest read is used, and not the last, since one slow read would otherwise make the moment longer than a push.

A request that brings its token at once, as with `http.extraHeader`, is redirected in the same way. It used to wait for a whole listing's snapshot first.

## What it gained

One read, on a server that has read within the moment: 10 ms at the reference latencies. A read that is in flight is joined. A quiet repository gains nothing. That was counted in a test, and not timed by itself.

## What was left

- Two other clients can change a ref and change it back in one record. A push that begins within the moment after that is refused, if its server has not been sent the record.
- [A distant server's moment](../bugs/fixed/distant-redirect-refuses-a-push.md) can be longer than a push through a near one.
- Other clients than Git are redirected after their token is known, and still wait for a read there.

## Why it lost

[An independent check](../reviews/the-loop-checked.md) got honest pushes refused in two ways, on the real programs.

- A client deleted a repository, and at once pushed to its name through a busy server: 5 of 20 pushes. The patch for that answered every deletion 50 ms late.
- One server was 17 ms farther from a store with no latency: 13 of 25 pushes. A push through the near servers fits in the far one's moment.

The wrong guess was that a server can bound the time of other servers' pushes by its own reads. The second fault needed a second patch, and no false refusal is worth 10 ms. So the redirect reads again, and the floor with the defaults is 95 ms at the median, not 85.

What stays is exact: a request that brings its token is redirected after one read of the index, and the simulation has schedules of redirects through servers at different distances.
