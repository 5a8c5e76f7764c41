# A restarted follower brought back a repository that was deleted after its cut-over

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the mirror.
- **Showed:** It came back public, and one that had been made anew was filled with the old history.
- **Cause:** "Finished" was kept in the settings, which go with a repository.
- **Fix:** Format 7 keeps ended mirrors with the name. Before that, those of repositories that can be undeleted count.
- **Test:** `TestEndedMirrorStaysEnded` in `internal/admin`.
- **Cost:** To mirror again into a name whose mirror was deleted needs `--force`.
