# The log orders LFS uploads, but names no object

Topic: the log (replaced).

2027-01-05. [One entry that names the object](lfs-catalog.md) has replaced this. It changed the stamps of [LFS objects](lfs-forks-and-repair.md).

## The problem

An LFS object was one write to the bucket, and nothing ordered that against the log. An upload whose write was in flight when its
repository was deleted was refused, yet its object was there after an undelete. So was one whose token had been revoked meanwhile.
The uploader could not take its key back: another client might have seen it, been told not to send the object, and pushed a pointer to it.

## Options

| option | why not |
|---|---|
| A second key that confirms the first | That write can be in flight at the deletion too. The undelete would have to list every object, and race it with a conditional write. |
| A key that says "unfinished", deleted afterwards | A repeated request can land after that deletion, and hide an acknowledged object. |
| Announce the key, write it conditionally, and let the deletion fill it first | It needs conditional multipart uploads, which we ask of no store. It also fails if the deleting server dies halfway. |
| An entry that names each object | One commit, but every replica and checkpoint would need a table of all objects. |
| **An entry before the write, and one after** | Chosen. The state lists only the uploads in between. |

The first entry's position is the stamp in the object's key. A key whose stamp is listed as unfinished does not exist for any reader, so nobody is told
not to send it. A deletion or a fork copies the list, which is nearly always empty, and so has exactly the objects of its position. The second entry is
refused after a deletion or a revocation, as a push would be, and the upload is acknowledged only by its verdict. One function, `Ancestor.Has`, now
says what exists, where four places each did.

An earlier entry called the log too dear because of that table. We had missed that only the exceptions need remembering.

## The cost

Two commits. With three servers and 30 ms a write, an upload of 10 KB took 76 ms and now takes 204, at the median. Eight at once, which is
how Git LFS sends them, went from 101 a second to 34. Commits are shared, so a larger `lfs.concurrenttransfers` wins that back, and `kedge import` now
sends eight at once instead of one. Large objects hardly notice, and downloads and pushes do not change.

## What remains

A failed upload stays in the list, since its write may yet land. The list holds 4,096, and then the oldest counts as finished. Refusing instead would
let one client stop all uploads. If that oldest one's bytes were stored they then show, and their hash was checked.
