# The objects of a refused landing were served, if they were over 1 MiB

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of late requests and of a push's listing](../../reviews/checked-late-requests.md).
- **Showed:** Six landings of 1.2 MB raced for one file. Five were refused, and any reader who knew their ids could read their commits, until a collection.
- **Cause:** Such objects were added to the repository before the landing was sent to its stacker. A conflict that was there already refused it before that; one that came meanwhile did not.
- **Fix:** The receiver uploads the pack and logs nothing. The stacker reads it from the bucket, and a stack links only the uploads of the landings that change the branch.
  An upload is linked only in the log and the generation in which it was checked. Otherwise, or if it is gone, its landing is withdrawn, and the receiver checks it and sends it again.
  Twelve landings of 40 MiB at once all landed, in 4.2 s for 5.7, and small ones beside them took up to 0.3 s for 0.4. That is one run of each build.
- **Tried:** Sending all objects with their landing. The branch then waited for each upload in turn: four of those twelve failed, and a server took 919 MB instead of 183.
- **Test:** `TestLargeLandingThatIsRefusedIsNotServed` in `server`. `TestLargeLandingThatMeetsAConflictAtAnyStepLeavesNothing` and the others in `land/upload_test.go`.
- **Cost:** A stack has a new field, which earlier builds refuse to read. Their entries are read as before, and the format is still 4.
  A collection that begins while a large landing waits makes it go round again, and upload once more unless it has 32 MiB. That is slowest through a server that reaches no peer:
  in a simulation in which every pack was uploaded, one of 749 such landings took 8.6 s, where the simulation allows 6. [An independent check](../../reviews/checked-uploads-and-tags.md) has more figures.
