# A repository's administrator could waive a check that protects the server

2027-01-05. **Fixed.** Class: security.

- **Found by:** Known from an earlier round.
- **Showed:** `-o admit` lifted the bound on how far a pack may expand.
- **Cause:** That bound was one of the checks that protect clients.
- **Fix:** What protects the server is a limit, which nobody can waive.
- **Test:** `TestNobodyAdmitsWhatHurtsTheServer` in `git/ingest`.
