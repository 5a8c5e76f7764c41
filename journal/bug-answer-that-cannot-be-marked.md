# Collection can break a clone whose server can read the bucket but not write to it

2027-01-05. **Open.** Class: broken promise.

- **Showed:** A server's writes failed until a deleted branch's window had passed. Another server collected the branch, and its clone ended with an error.
- **Cause:** Only a mark in the bucket tells a collector of an answer.
- **Fix:** Not made. The write is tried again every second. To a collector such a server looks like a dead one, which must not hold garbage for ever. Asking peers would help only where they can be reached, and was not tried.
- **Tried:** A server that cannot mark reads all of the answer's packs ahead. That saved a clone of 8 MB, but not with a cache of 1 MiB, nor if a repack came before the first write had failed.
  It was not kept: one failed write would have a server read a whole repository.
- **Test:** `TestAnswerEndsWholeThoughItsServerCannotWrite` in `repo/maintain`, expected to fail.
