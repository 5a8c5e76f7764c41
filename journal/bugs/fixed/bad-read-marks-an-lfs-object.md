# One bad read marked a sound LFS object as damaged

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/checked-by-testers.md), as a lead.
- **Showed:** Batches then refused the object, if it took over 15 s to read, until it was pushed again.
- **Cause:** The first wrong hash left a mark, and a batch has little time to doubt one.
- **Fix:** The reader that marks an object reads it again, even if its client has left, and a right hash removes the mark. The download fails as for an outage.
- **Test:** `TestOneBadReadMarksNoSoundObject` in `server/lfs`. Of that check's other leads, `TestImportOutlastsAnotherThatDeletesItsParts` shows that two imports do no harm to each other.
- **Cost:** A damaged object is read once more.
