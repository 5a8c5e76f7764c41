# No late write undoes a purge, and a purge takes LFS objects

Topic: upkeep.

2027-01-09. This stands.

## The problem

A request that its sender has given up can land at any time. An independent check held one write of a pack, let the push's retry succeed, purged the secret, and then let the first write land. The secret was back, for up to eight days.
The same happened in the copy, and a fault test met it in about one run of six. Also, a purge of a file in Git LFS took only its pointer, and reported success.

## Late writes: the options

| option | result |
|---|---|
| Only sweep again later. | It bounds the time, and the secret is back meanwhile. |
| Write an empty object first, and then the content with `If-Match`, as a rollup is written. | A plain deletion then stops every late write. But each commit would wait for two writes in turn. |
| `If-None-Match: *` on each write, where 412 means "it has landed". | `mend`, `repair` and an LFS upload replace damaged files, and the committer tells writes apart by their tags. Each would need a second way to write. |
| The same, but after a 412 the driver reads the version, and replaces that by `If-Match`. | Chosen. No request is unconditional, and `Put` means what it did, so no caller changed. A first write costs no more. |

A purge *erases* a file: it writes an empty object in its place, against which neither condition holds. The package `retry` hides such objects from reads and listings, so the sweep, `verify`, a rescue and the copier need no case for them.
The first guess was that each of those would skip empty files by itself. There are over ten such listings, and the copier would have taken an erased key for one that it had copied.

No condition on the completion of an upload is relied on. An upload completes only once, and the purge aborts those that are unfinished. `bucket check` tests both, and Ceph 16 and versitygw pass.

### What an empty key cannot stop

The purge erases only keys that it sees. It does not see a killed server's first write, a file that was collected earlier, or an announcement, which is deleted as soon as it is committed.
No S3 call forbids a key that one cannot name. So each purged name is swept again: by the purging server after gaps of 1, 2, 4, 8 and 16 s, and by one server each hour, for good.
Those gaps first went on doubling for an hour, and the simulation rightly found that an idle server still had replicas. The copier's audit, which lists both buckets anyway, does the same in each pass.

A small push that was under way is refused, but is logged with its pack, perhaps after the purge has ended. `Apply` notes that in `Bans.Generation`, and the next such sweep closes the generation.

## LFS objects: the options

| option | result |
|---|---|
| Rewrite the catalog without the object. | Forks share tables, a deleted repository's cannot be rewritten, and the next `git push` would upload the secret again before its pointer was refused. |
| Ban the oid for the name, as Git objects are. | One fork may have another pointer to it, so the ban has to be by repository. |
| A list of purged oids in the catalog. | Chosen. Forks and undeletes already inherit the catalog, and every reader goes through it. |

A pointer is often collected long before anyone notices the leak, while its object stays. Git LFS writes the same bytes for each oid and size, so the purge hashes that pointer for each stored object, and needs none in the packs.

A repository keeps the object if any other stored blob points to it, and the report names that blob. Whether a ref still reaches it is not asked: that would be a second collector, and the remedy is one more id in the purge.
A key is erased only if no repository of its name, and no member of its pins, may serve it.

## Cost

A purge needs format level 9. It leaves an empty key for each file that it erases, and makes one request for each, where a deletion took a thousand. It lists the LFS folders, and if it finds a pointer, reads the small blobs of each pack once.
