# Only a change gives an LFS object to a reused name

Topic: around Git.

2027-01-09. This stands. From format 10 [the uploader must also confirm the object](../bugs/fixed/successor-reads-a-stale-lfs-upload.md).

**The problem.** A batch of uploads cannot say which repository it means. So [the objects of a push reached the next repository of its name](../bugs/fixed/lfs-push-outlives-repository.md), which might be public. Stops, notes of a new push and a limit of five minutes each improved a guess at which batch was stale.

**The rule.** A push does say which repository it means. From format 9, under a name that has had a deletion, only its uploader sees an object until an accepted change points to it.

**The options.**

| how | why not |
|---|---|
| Hide a subject's uploads until its next event, as under a free name. | That event need not point to them. It is the bug again, for the subject's own successor. |
| Log the ids that each change claims. | Pushes, landings, commits, restores and `allow-missing-lfs` would each carry them, without bound, and ids that are claimed before their upload need a place to wait. |
| Copy an object to an open key when a push points to it. | A push would copy up to 64 GiB. |

**The choice.** Nothing is claimed. The object's key has its uploader and its size. The size gives the id of the pointer that Git LFS writes, and a reader of another subject looks for that blob in the repository's packs, which hold only what accepted changes brought. That covers every way in, in either order, and forks and undeletes. The key's name has both facts, so a catalog that is rebuilt from a listing hides the same objects.

Collection keeps every pointer of a repository that has private objects. At first it did not, and [an object became private again](../bugs/fixed/reused-name-hides-pointed-objects.md).

A pointer with CRLF or an extension has another id. So a reader who does not find the usual one reads the packs' small blobs, newest pack first, and each pack remembers what was found. That happens only if another subject's private key has the oid, and never for an upload.
The first design had each push log such pointers in a list of 1,024. It missed restores, forks and earlier pointers, and one writer could fill it.

**What it leaves.** A writer of the successor who knows an object's SHA-256 and size can push a pointer to it with `allow-missing-lfs`, and so read it. At level 8 nothing is hidden, since servers of that format could not read the key. There a name takes no upload for an hour after a deletion. That is a guess, which one transfer of over an hour defeats. To refuse for as long as the deletion can be undone would have stopped LFS for a week.

**What it deleted.** The stops, with their five minutes, their reading of the bucket's clock, and the extra request of each listing and batch under a reused name. Sweeps delete the keys that they left.
