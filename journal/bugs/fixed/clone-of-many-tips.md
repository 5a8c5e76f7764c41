# A repository with a million distinct tips could not be cloned

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A clone of 1,050,000 tags was refused: "more than 786432 objects are named".
- **Cause:** A fixed bound on the ids of a request.
- **Fix:** Only the request's 256 MiB bound it, which is five million ids. The memory for reading and answering them is charged to the request. Repeats are dropped as they come.
- **Test:** `TestRequestMayNameAnIDForEachOfManyRefs` in `git/upload`.
