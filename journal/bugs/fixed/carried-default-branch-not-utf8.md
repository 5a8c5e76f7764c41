# The loop for upgrades lost a fork's default branch that is not UTF-8

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** A fork's default branch was `caf\xe9`. After the guide's loop, which reported nothing, its copy had every ref but no `HEAD`.
- **Cause:** A fork has its default branch in its settings, and JSON [shows that with U+FFFD](ref-name-not-utf8.md). `repo set` took the shown name for the true one only if the settings had it already. After an import a push has chosen it, so they do not.
- **Fix:** The shown name of the present default branch means that branch, however it was chosen.
- **Test:** `TestSettingsThatAreCarriedOverKeepADefaultBranchThatIsNotUTF8` in `admin`.
