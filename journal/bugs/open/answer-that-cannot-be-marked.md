# Collection can break a clone whose server can read the bucket but not write to it

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes to objects, fetches and running answers](../../reviews/checked-objects.md).
- **Showed:** A server's writes failed until a deleted branch's window had passed. Another server collected the branch, and its clone ended with an error.
- **Cause:** Only a mark in the bucket tells a collector of an answer.
- **Fix:** If the write of a mark fails or takes a second, the server asks up to three peers to write it, and likewise to delete it. That also serves a collector that has only the bucket, and no collector has to call every server.
- **Left:** A server that can neither write nor reach a peer that can. It then tells nobody anything, so no collector can tell it from a dead one, which must not hold garbage for ever.
  Its packs are [not spared](../fixed/damaged-index-of-swept-pack.md) either, which matters if its disk is damaged too.
  A clone that joins segments cannot go on in other packs. So it needs no window to pass: a sweep of a segment that a later one has taken in is enough. That was read, and not staged.
- **Tried:** A server that cannot mark reads all of the answer's packs ahead. That saved a clone of 8 MB, but not with a cache of 1 MiB, nor if a repack came before the first write had failed.
  It was not kept: one failed write would have a server read a whole repository.
- **Test:** `TestPeerMarksTheAnswersOfAServerThatCannotWrite` and `TestPeerWritesAndDeletesNothingButMarks` in `repo/maintain`. `TestAnswerEndsWholeThoughItsServerCannotWrite` there has no peers, and is expected to fail.
- **Cost:** Two new calls between servers. If a write takes over a second, a mark is written up to four times.
