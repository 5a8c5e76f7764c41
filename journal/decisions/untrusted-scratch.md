# Temporary files are checked, or the work is done twice

Topic: upkeep.

2027-01-04. This decision stands.

An independent check changed three bytes of an LFS upload's temporary file after the upload had been hashed. The server
stored the file and acknowledged it. The cache was already distrusted, but temporary files were checked in three different
ways, or not at all. We then followed every byte that goes to a local disk and on to the bucket or into a verdict.

| what is on the disk | before | now |
|---|---|---|
| An LFS upload | Not checked. | A spool. |
| A request that a cold server relays, with its ref names | Only the pack had a checksum. | A spool. |
| A pushed pack (from Git, the API or an import) | Checked, but damage was blamed on the client. | A spool. |
| What a push's objects name, and its objects that are compressed anew | Not checked. | A spool. |
| Stored packs, repacks' outputs and ref tables on their way up | Checked after they had been sent. | A spool. |
| Tables of ids, a pack's index as it is built, large delta bases | Not checked. A damaged id went into the index under a fresh checksum. | Memory, or done twice. |
| A cached entry that a repack copies | Checked before the copy only. | Checked after it too. |
| A relayed answer that is held; an import's pack on the client's disk | A CRC for each block; the pack's own checksum. | The same. |

A *spool* is written once, and keeps a CRC of each 32 KiB block in memory. The storage client and the relay read it
through those checks, so a request that would carry a damaged byte is never completed. Checking after the upload, as packs
did, is too late for LFS: the key is the object's hash, so the bad bytes would already have replaced the good ones.

Tables are changed in place and at random, so a checksum of a block cannot follow them. The options were:

| option | why not |
|---|---|
| A checksum in each element | Every use of a table would have to copy and check, in the innermost loops. Not tried. |
| Keep all tables in memory | They take about 200 bytes an object, and a push may have 100 million. |
| Always do the job twice | Checking curl's history (287,791 objects, 126 MB) took 9.3 and 9.7 s twice over, against 4.4 and 5.5 s once, on a busy machine. |

**Chosen:** tables take from 256 MiB of memory for the whole process, and go to the disk when that is used up. Only then is
the job done twice, and the two outputs must have the same checksum.

What this gives up:

- A push of over about a million objects takes twice as long to check. So may a smaller one that runs beside it.
- A job can give two right outputs, as when a pack holds an object twice. If it is done twice, it may then fail and ask to be tried again.
- Parsers read spools and cached files through mappings, and the check comes afterwards. Damage that comes and goes in between may fail a request. It [is no longer stored](../bugs/fixed/damage-that-comes-and-goes.md).
- A damaged table could crash the server, until [jobs were guarded](../bugs/fixed/cache-cut.md).
