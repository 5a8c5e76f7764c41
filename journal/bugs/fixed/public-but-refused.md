# A repository that had just been made public was refused

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A server whose last read of the index was slow refused a stranger for a second after the change had been answered.
- **Cause:** A head counted as recent from when its read was answered, or from when news of it came.
- **Fix:** A stranger is refused only from a read that was sent within the last second.
- **Test:** `TestSlowReadDoesNotRefuseARepositoryThatIsPublicByNow` in `internal/server`.
- **Cost:** Requests with no token can cost a busy repository one more read a second on each server.
