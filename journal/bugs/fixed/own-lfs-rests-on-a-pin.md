# A collection deleted an undeleted repository's LFS objects once its pin on itself was gone

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the operator's tools.
- **Showed:** After an undelete, the bucket lost one pin or membership. `verify`, `repair` and `bucket copy` all succeeded. Once the deletion had left the window, `gc` deleted every LFS object from before it.
  The same followed a move to a copy, if an undeleted fork's pin on its parent had ever been repaired.
- **Cause:** Only a pin on its own name kept a repository's earlier LFS folders, and every check leaves that name out. So did the entry that repairs other pins, and a copy has only the pins that the log names.
- **Fix:** A sweep spares what the name's own lineages see, with or without a pin. That covers a fork back into an ancestor's name, and the logs and copies that already lack the pin.
- **Test:** `TestLFSObjectsUnderARepositorysOwnNameNeedNoPin` in `maintain` failed without the fix.
