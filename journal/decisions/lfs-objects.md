# Where LFS objects live, and when they go

Topic: around Git (mostly replaced).

This stands in part. Since 2027-01-04 [a key also ends in a log position](lfs-forks-and-repair.md), and a fork no longer
sees what its parent gains later.

A name can be deleted and used again, and a repository can be forked and then deleted. An LFS object that was confirmed
to a client must survive all of that for those who should have it, and must never reach a later owner of the name. This
was decided by argument, and nothing was measured.

| option | why not |
|---|---|
| One store for the whole bucket, by hash | To know a hash would be to have the object, and nobody could tell when to delete it. |
| `lfs/OWNER/NAME/HASH` | The next owner of the name inherits them. Deleting them first is a race with any paused upload. |
| Blobs in the log, under hidden refs | Forks, purging and export would come free. But every copy downloads every pack, and LFS exists to avoid that. |
| Keys named by log entries | Every copy would hold the list, and each upload would cost a commit. |

**Chosen: `data/OWNER/NAME/lfs/BORN/HASH`**, where `BORN` is the log position at which this repository began. The log
already keeps it, and it only grows.

- Every request confirms the index first and looks only under the present `BORN`, so a successor sees nothing, at once.
- The sweep deletes keys whose `BORN` is less than the state's. A purge moves `BORN` on too, so a deleted repository's
  objects last exactly as long as its packs. No clock and no generation is involved.
- An upload confirms `BORN` again after its write. If it is unchanged, no sweep can have been entitled to the key. If
  not, the client is refused, and the key is an orphan for the next sweep (`TestUploadAgainstDeletion`).
- Git uploads LFS objects before it pushes. So the first upload to a new name creates the repository, but only after
  its hash has been checked.
- A fork looks under its own `BORN`, then under its ancestors'. Their logs hold those prefixes for it until it is purged.
- An export reads the pointers among the blobs that it received, and fetches those objects. That needs no listing,
  works for forks, and leaves out what no ref reaches.

The object goes to a temporary file while it is hashed, and only then to the bucket. Streaming it into a multipart
upload would save the disk, but needs a wider storage interface. Links straight to S3 would let unchecked bytes take
the key.

What this gives up:

- Objects are not collected one by one. That would mean reading every small blob, and a rule for objects that were
  uploaded and are not yet pushed.
- Someone who can read a fork can fetch an object that the parent got later, if they know its SHA-256.
- If a repository is deleted between a client's upload and its push, the push starts a new one with dangling pointers.
  `git lfs push --all` repairs that.
