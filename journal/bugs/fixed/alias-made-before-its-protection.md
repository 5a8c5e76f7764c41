# A writer could plant origin/NAME before its branch, or HEAD before a protection

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent tester of the core.
- **Showed:** With `release/*` protected, a writer made the branch `origin/release/1` before `release/1`. And `main` could be protected beside a writer's tag `HEAD`.
- **Cause:** The rule for such names asked only whether the protected branch existed.
- **Fix:** They follow the rules for namesakes: a protected name or folder is reserved, and neither a protected branch nor a protection is made while one exists. The names for `HEAD` are reserved once any branch is protected, since that one can become the default.
- **Test:** `TestNoAliasIsPlantedBeforeItsBranchOrItsProtection`.
