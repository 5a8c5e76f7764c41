# A range of a damaged LFS object was served

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent reading of the documents.
- **Showed:** With `Range` or `lines`, the API gave damaged bytes as a whole answer. So did a resumed download, though Git LFS checks that itself. That breaks `lfs-repair` and `well-formed`.
- **Cause:** The only checksum is the whole object's, and a part was not hashed.
- **Fix:** Every read of an object goes on until the hash proves it, and an answer's last bytes wait for that.
  A server remembers the hash's state at up to 256 offsets of each of 256 objects, from reads and uploads. A later range is hashed only from the state before it to the one after.
  The states of a read that was cut off are kept too, so a client that asks again gets further. A resumed download is sent a byte every 2 s while its start is hashed, since Git LFS gives up after 30 s of silence.
  Checksums of parts in the bucket were not built: they need a format, and would not cover what is stored already.
- **Test:** `TestNoPartOfADamagedObjectIsServed`, `TestRangesHashAnObjectOnceThoughTheirClientsGiveUp` and `TestResumedDownloadIsNotSilentWhileItsStartIsHashed` in `internal/server/lfs`.
- **Cost:** A server's first range of an object reads all of it, and in the API its end waits for that. Later ones read up to a stride more at each end: 512 KiB, or a 256th of the object. The states take up to 8 MiB.
  With a steady 70% of reads refused, the first range of 500 MiB took 17 and 25 s. [With paced reads](blocks-starve-the-log.md), which pause less, it took 9 and 15 s. Unthrottled it took 0.8 s.
