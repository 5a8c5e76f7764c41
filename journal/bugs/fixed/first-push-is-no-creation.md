# No event said that a push had made a repository

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients.
- **Showed:** An owner's hook got a plain `push`. Only the post around it said `created`, which the manual did not mention.
- **Cause:** One entry makes one event.
- **Fix:** That event has `"created": true`, in the feed too. A second event at its position would be dropped by receivers that follow the manual.
- **Test:** `TestPushThatMakesARepositorySaysSo` in `webhook`.
- **Cost:** None.
