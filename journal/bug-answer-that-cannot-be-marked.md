# Collection can break a clone whose server can read the bucket but not write to it

2027-01-05. **Open.** Class: broken promise.

- **Showed:** A server's writes failed until a deleted branch's window had passed. Another server collected the branch, and its clone ended with an error.
- **Cause:** Only a mark in the bucket tells a collector of an answer.
- **Fix:** Not made. The write is tried again every second. To a collector such a server looks like a dead one, which must not hold garbage for ever. Asking peers would help only where they can be reached, and was not tried.
- **Test:** `TestAnswerEndsWholeThoughItsServerCannotWrite` in `repo/maintain`, expected to fail.
