# Which LFS objects a fork sees, and how a damaged one is repaired

Topic: around Git.

2027-01-04. This decision stands, but [a stamp now comes from an entry](ordered-uploads.md). It changes [where LFS objects live](lfs-objects.md). It was decided by argument, and
nothing was timed.

## Forks

A fork looked for an object under its parent's prefix. An independent check forked a public repository, made the parent
private and uploaded a PIN to it. A batch of 1,000 guessed hashes, sent to the fork, found the PIN.

| option | why not |
|---|---|
| Copy or list the parent's objects when forking | The cost would depend on the parent. |
| Compare the object's time with the fork's | A promise would rest on a clock, and the bucket's counts in seconds. |
| Log each upload | A commit for each object, and a list that every copy holds. |

**Chosen:** a key ends in a *stamp*, the log position that the upload confirmed just before it wrote. A fork records a
position of its parent that it confirmed during the request, and sees only stamps up to that. Forking already logs a hold in
the parent, which moves the parent's log past that position. So an upload that was acknowledged before the request is seen,
and one that began after the answer is not, at the cost of no further write. A fork of a fork inherits its parent's limits.
A lookup is still one listing for each ancestor.

## Repair

A push was told not to send any object whose key existed, so a damaged object stayed damaged.

| option | why not |
|---|---|
| Always ask for the object | Git LFS may be pushing a pointer whose object it never fetched, and would then fail. |
| Always read the stored object first | It may have 64 GiB, and the client gives up after 30 s. |
| Delete an object that is found damaged | A late delete could remove the repaired object, and so could one bad read. |

**Chosen:** whoever reads a whole object checks its hash, and leaves an empty *mark* beside it if that is wrong. A push
reads up to 256 MiB of the objects that it asks about, and is asked for those that are marked or have the wrong size. It
writes to the same key, so a push to a parent repairs its forks. A mark is only advice: it never stops a download, so one
that lands late does no harm. A download holds back its last 8 MiB until the hash is known.

A download that resumes more than 256 MiB into an unmarked object is not checked by the server, which would have to read
all that it skips. The client checks the whole file.

## Outages

An upload that failed in an outage was first answered with `Connection: close` and nothing more. A client that was still
sending often saw a reset instead of the message. Answering in full duplex made package http panic when a small body was
left unread. The server now sends the answer and then reads on for 2 s.
