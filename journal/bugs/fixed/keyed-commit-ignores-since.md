# A commit with a key and a position overwrote a newer file

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of checks and landing.
- **Showed:** With `?since=` alone the commit got 409. With a key as well it got 201, and replaced another client's file.
- **Cause:** Our clients send both with every commit, and their racing commits must land. So the server excused all such commits for 30 s.
- **Fix:** A position binds. A client that has read it by itself says so with `Kedge-May-Race`. Even then the commit does not follow a force-push or a deletion of its branch.
- **Cost:** An older client's commits that race for one file get 409, until it is upgraded.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestPositionBindsWhateverHeadersComeWithIt`, and a test in each client.
