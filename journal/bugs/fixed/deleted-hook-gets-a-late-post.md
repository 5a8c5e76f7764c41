# A post to a webhook began long after the hook was deleted

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fix that lets owners wait in turn for room.
- **Showed:** Ten owners' slow receivers filled the room for large bodies. Another owner deleted a hook, and a post to it began 9 s later.
- **Cause:** The new wait has no bound, and the sender kept the hook that it had read before it.
- **Fix:** If a body took over 0.5 s to make, the sender reads the log again before it posts.
- **Test:** `TestHookThatIsDeletedWhileItWaitsForRoomGetsNoPost` in `webhook`.
- **Cost:** One read of the index for each such post.
