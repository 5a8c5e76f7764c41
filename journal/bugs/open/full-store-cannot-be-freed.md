# Kedge cannot free room on a store that is full

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** No server starts and no `gc` runs. Pushes of the first 12 s end as unknown, and may apply later.
- **Cause:** Both begin with a write, and collection writes before it deletes.
  So a collection whose new packs had filled the store could never delete the old ones: its sweep first writes the log's fingerprints.
- **Fix:** A sweep whose first writes fail deletes the packs, derived files and LFS objects that it may, and then writes again. The log's own files wait for those writes.
  A `gc` whose writes are refused sweeps what the log has already given up, and tries again if that was anything. With `--bucket`, its probe then waits until the first swap.
  A server now starts, where others of its format level have run, if the store refuses its probe as over a quota. If the store only holds writes, it starts once no server has raised the count of ticks for 20 s, so one that alone cannot write stays out.
  It puts off the probe and its entry in the bucket, and until it has made up for them it makes no swap. Whoever revokes cannot know of it, so it reads the revocations for each request.
- **Left:** To give up anything more takes a swap of the index, so a store with nothing to sweep needs more room. A reserve of room would serve once, until pushes took it, and was not built.
  To delete derived files needs no write, but small repositories have none, and pushes would take that room too. It was not built either.
  A `gc` on a store that holds writes, as a full Ceph does, was not tried.
- **Test:** `TestCollectionThatHasFilledTheStoreIsSwept` in `maintain`; `TestServerStartsOnAFullStore` and `TestRevocationBindsAServerThatCouldNotWriteItsEntry` in `lab/e2e`. `TestGarbageCanBeCollectedFromAFullStore` is expected to fail.
- **Cost:** A clone cannot write its mark to a full store, so such a sweep [can break one](answer-that-cannot-be-marked.md) that still reads replaced packs.
  A server that has started on a full store has no peers, and reads one more index for each request, until the store has room.
