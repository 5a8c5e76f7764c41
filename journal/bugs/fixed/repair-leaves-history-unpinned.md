# After a lost pin, a repair left a renamed repository's history unpinned

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The bucket lost the pin of a repository that had been undeleted under another name. `repair` and `verify` succeeded. A collection of the old name then deleted a file of its retained events.
- **Cause:** What a repository borrows was listed apart from what an undelete pins, and lacked its past.
- **Fix:** The past counts as borrowed, for deleted repositories too. So `verify` misses its pin, and a repair, a push or a collection pins it again. If its owner has let go of it, a sweep may already have chosen it. So the repository, or its undelete, copies the file, and logs the new link. That needs format 8. Until the level is raised it is only pinned, and such a sweep still deletes it; `verify` then says so, and `repair` puts it back from a copy.
- **Test:** `TestRenamedRepositoryThatLostItsPinKeepsItsPast` and `TestPastOutlastsASweepThatWasPlannedWhileItsPinWasLost` in `maintain`.
