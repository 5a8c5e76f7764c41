# Below level 8, an alias was refused because "size limits changed"

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** The first test of [the receiver's refusal](pull-takes-a-planted-full-name.md). No release had the bug.
- **Showed:** A writer who made a branch `refs/heads/main` was told that the repository's size limits had changed, and to push again.
- **Cause:** The check confirmed the snapshot before the push had noted its limits, so they seemed to differ. The API also gave 422 for any refusal that is not logged.
- **Fix:** The limits are noted first. The API answers `protected`, as at level 8.
- **Test:** `TestAliasOfAFullNameIsRefused` in `internal/server/api`.
