# A small push with several versions of a very large file can be refused for want of disk

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](../fixed/small-push-finds-no-disk.md).
- **Showed:** With `--cache-limit 256MiB`, three one-line commits to a random file of 33 MiB were refused, in one push of 3 kB. `upload-disk` says that a push of an eighth of the limit always fits. Nothing is changed, and the commits can be pushed one at a time.
- **Cause:** A file of over 32 MiB is stored whole. So each version takes twice its compressed size in temporary files, however little was sent. One version is enough on a server too small to have taken the file itself.
- **Left:** [To release each base sooner](../fixed/delta-holds-a-file-three-times.md) made one version fit. But the pack is whole on the disk before it is uploaded, so enough versions pass any limit.
  A fix must store larger deltas, which no reader of the present format accepts, or upload the pack as it is made. Neither was built.
  To let such a push borrow disk, as upkeep does, would let any writer take a server gigabytes past `--cache-limit`. A refusal is safer.
- **Test:** The second part of `TestDeltasOfAFileThatDoesNotCompress` in `ingest` is expected to fail.
