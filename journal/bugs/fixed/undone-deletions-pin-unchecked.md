# `verify` and `repair` passed the lost pin of a deletion that had been undone

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A fork was deleted, undeleted and repacked, and the bucket lost its pin. `verify`, `repair` and `bucket copy` succeeded. The parent's next `gc` deleted files that a second undelete needs, and then `verify` and every pass failed.
- **Cause:** The checks took the living repository's pins to stand for those of its earlier self. After a repack, only the earlier self uses the parent's files.
- **Fix:** They check every deletion that can be undeleted.
- **Test:** `TestLostPinOfAnUndoneDeletionFailsVerifyUntilItsWindowEnds` in `maintain` failed without the fix.
- **Cost:** An undelete that copies the files no longer ends the failure for a deleted fork's lost pin. It takes a repair, or the end of the window.
