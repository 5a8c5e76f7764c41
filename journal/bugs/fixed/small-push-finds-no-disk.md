# A small change to a very large file needed disk for its uncompressed size

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of pushes.
- **Showed:** With `--cache-limit 256MiB`, a push of 4 kB that added a line to a file of 132 MB was refused, though the whole file had been taken as 5 MB.
- **Cause:** A delta's base and its result were temporary files of their full size, and counted against the upload.
- **Fix:** A push whose large buffers find no disk is checked again, with each blob of 4 MiB or more kept compressed in chunks, and each delta applied as a stream. With [a second fix](delta-holds-a-file-three-times.md), it then needs about the disk that the whole files would, which [can still be too much](../open/large-versions-find-no-disk.md).
  Streaming only the result would still have refused a file of 170 MB, and room of their own for bases would have broken `--cache-limit`.
- **Test:** `TestDeltasOfLargeFilesNeedOnlyTheirCompressedSize` in `ingest`; `FuzzDelta` in `pack`; `TestSmallChangeToALargeFileFindsDisk` in `lab/e2e`.
- **Cost:** Such a push compresses its base and its result once more. Each jump in the base counts 32 KiB against its limit on expansion, so a delta with over 100,000 jumps can be refused, with the advice to send no deltas.
