# A writer could make `refs/tags/HEAD` and `refs/heads/origin/main`

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of checks and landing.
- **Showed:** With `main` protected, a writer made both. Git can take such refs for the names by which a clone knows `main`.
- **Cause:** The rule on namesakes knew neither `HEAD` nor a branch under `origin/`.
- **Fix:** From format 7, only an administrator makes such a ref while the branch is protected. Old histories have them, so imports and restores still may.
- **Cost:** One that exists already can still be moved.
- **Test:** `TestWriterGivesNoRefTheNameByWhichClonesKnowAProtectedBranch`.
