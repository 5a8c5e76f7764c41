# No Git request is relayed

Topic: the log.

2027-01-05. This stands. It replaces [relayed pushes](relayed-pushes.md).

## The problem

A server with an empty disk had to download a whole repository before it could answer, so it passed Git's requests to a
warm server. The fault check then found one way after another in which that server could fail, and each fix added a mechanism:

| fault | mechanism |
|---|---|
| The warm server is paused, and the push waits 20 s. | The request is kept on the disk, the peer is pinged, and up to three are tried. |
| Two servers could both apply the push. | An id that they share, with a rule for the next id after a stale or void verdict. |
| One refuses what the other may yet apply. | A refusal is committed to the log. |
| The repository is deleted and made again during the upload. | A header carries the position at which the request arrived. |
| The warm server is lost under a slow reader. | Up to 256 MiB of the answer is buffered, with checksums. |

The last never closed its hole: a longer answer could still be broken off by the loss of a server that the client had not
chosen. And clients could set all four headers, so each needed its own argument that this was harmless.

## Options

Once a server reads packs in blocks, on demand, a cold one needs only the bytes that a request touches.

- **Keep relays for reads,** where a warm server's memory might still be quicker. That keeps the buffer and its hole, and a
  relayed clone began up to 4 s late because of the buffer.
- **Keep them for pushes.** That keeps the shared id, the hardest part, to spare a check that reads few objects.
- **Remove both.** This was chosen. It rests on the design, and the two others were not measured beside the block cache.

## What follows

One server chooses an entry's id, and only it answers the client. So an error either says that the outcome is unknown, or
proves that the push was not applied. A push that meets an outage while its pack is uploading is now refused plainly on a cold
server too, where a relay could only say that it might have been applied.

The promises that outlive relays keep their tests, in `lab/e2e/cold_test.go`: a cold server answers while the warm one is
killed, paused or stuck, and a push applies once though its committer is paused with the record on its way.

A request for a collection still goes to the primary, where no repack races with it. It has no body, and running it twice only wastes work.
