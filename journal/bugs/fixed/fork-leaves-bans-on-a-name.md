# A writer's fork left its bans on a free name

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of purges.
- **Showed:** A later, unrelated repository of the name refused those objects for good.
- **Cause:** A name had one list of bans, whoever had brought them.
- **Fix:** In format 7, what a fork inherits goes with it when it is deleted, and comes back with its undelete. Asking for `admin` instead would have stopped every writer from forking a repository that was once purged.
- **Test:** `TestBansThatAForkInheritsEndWithIt` in `maintain`.
- **Cost:** None. Bans that forks left before level 7 stay.
