# A small push with several versions of a very large file can be refused for want of disk

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](../fixed/small-push-finds-no-disk.md).
- **Showed:** With `--cache-limit 256MiB`, three one-line commits to a random file of 33 MiB were refused, in one push of 3 kB. `upload-disk` says that a push of an eighth of the limit always fits. Nothing is changed, and the commits can be pushed one at a time.
- **Cause:** A file of over 32 MiB is stored whole. So each version takes twice its compressed size in temporary files, however little was sent. One version is enough on a server too small to have taken the file itself.
  A second bound does not depend on the disk. So that a few kilobytes cannot fill the bucket, the versions may take only 64 MiB more than their bases, plus 32 times what was sent. That is what refuses those three commits now, also with a limit of 8 GiB.
- **Tried:** Each version had a temporary file of its own, which was freed once it was in the pack, and the 64 MiB became 1 GiB. With `--cache-limit 256MiB`, three versions of 33 MiB and two of 48 were then taken. Four of 33 and two of 60 were still refused.
  And `TestLimitsCountWhatIsStored` failed: a crafted pack of 67 kB stored 75 MiB. It was not kept.
  Later, c5a0bbd2 let versions take 32 times their stored bases. Three then fitted a large cache. But a few kilobytes could store a gigabyte, which is what the bound is for, and two tests of refusals failed. It was taken back.
- **Left:** [To release each base sooner](../fixed/delta-holds-a-file-three-times.md) made one version fit. But the pack is whole on the disk before it is uploaded, so enough versions pass any limit.
  A fix must store larger deltas, which no reader of the present format accepts, or upload the pack as it is made. Neither was built.
  To let such a push borrow disk, as upkeep does, would let any writer take a server gigabytes past `--cache-limit`. A refusal is safer.
- **Test:** The last two parts of `TestDeltasOfAFileThatDoesNotCompress` in `ingest`, one for each bound, are expected to fail.
