# Refused changes kept a repository from being deleted

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the core.
- **Showed:** `kedge repo delete` failed after 8 s beside two agents whose keyed changes were all refused.
- **Cause:** A deletion with a position applies only directly after its snapshot. Logged refusals overtook each attempt. They are no events, so there was no conflict, and the client never sent the deletion that may race.
- **Fix:** After four attempts the answer is a conflict.
- **Not chosen:** The log cannot pass over refusals, since `Index.Alive` must judge a deletion without the other entries' verdicts.
- **Cost:** A caller who names a position can get 409 though there was no event.
- **Test:** `TestDeletionThatRefusalsOvertakeIsAConflict`.
