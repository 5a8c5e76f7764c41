# A rehearsal posted to the real webhooks

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** A trial push on a copy of the copy reached the real receiver, at a position in the trillions. The receiver then ignored every real event.
- **Cause:** A copy has the webhooks and their key, and a server always delivered.
- **Fix:** A copy of a copy is marked as a rehearsal, and its servers post nothing until one is given `--not-a-rehearsal`.
- **Test:** `TestRehearsalPostsNothing`.
- **Cost:** A real move to a copy of a copy needs that flag.
