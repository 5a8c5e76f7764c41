# A token for `refs/for/main` could land on `maintenance`

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of checks and landing.
- **Showed:** The manual's token landed on `maintenance`. Through the API it also stored the ref `refs/for/main`, which stops all landings there by Git.
- **Cause:** The right was matched as any prefix is. Only Git's route kept such a token from storing the ref.
- **Fix:** A prefix under `refs/for/` names one branch, unless it ends in a slash. The rule on storing is in the one function that every push passes.
- **Cost:** A token for `refs/for/release-` must name its branches, or a folder.
- **Test:** `TestRightToLandNamesOneBranchAndStoresNothing`.
