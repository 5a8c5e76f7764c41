# A clone was cut off if the disk was damaged under a large blob whose pack had been swept

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestSchedulesWithAlikeFiles` failed about one seed in 75, such as 1048945: "position 10 cannot be fetched at 10: the pack has been replaced".
  The clone ends with an error, and the next one works. Nothing is lost, and no wrong byte is sent.
- **Cause:** A large blob's stored stream is held on the disk while it is sent. If a block of it is damaged there, it is read again. But by then a
  repack may have made the blob a delta, or kept another form, and the pack been swept. No other bytes can finish half a zlib stream.
- **Fix:** An entry of up to 2 MiB is read into memory, and checked, before its first byte is sent. If it is gone by then, it is compressed anew.
  For a larger one, or one for which [there is no room](slow-clones-fill-memory.md), the block is still in the bucket: [a sweep spares the packs that answers read](damaged-index-of-swept-pack.md).
- **Test:** `TestHeldBlobOutlastsDamageAfterASweep` and `TestSlowClientsShareTheRoomForHeldBlobs` in `internal/git/pack`; `TestHeldBlobOfAnySizeOutlastsDamageAfterASweep` in `repo/maintain`.
  That one was in `pack`, where it took the sweep for granted. It now has a real collection, and a real disk to damage.
- **Cost:** A server has up to 16 MiB more memory while it sends such blobs.
