# A purge reached the forks of an unrelated repository of the name

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of purges.
- **Showed:** One such fork lost a deleted branch, and `--forget-deleted` erased another. A stranger that had taken a deleted fork's name was banned too, and a name's earlier deletions were erased with a later one.
- **Cause:** Kin were told by name.
- **Fix:** They are told by [identity](../../decisions/kin.md). A stranger is only reported. Format 7 can erase or ban one deleted repository alone, and an erased name remembers its last lineage.
- **Test:** `TestPurgeLeavesTheForksOfAnEarlierRepositoryOfTheName`, `TestPurgeOfADeletedForkLeavesTheStrangerThatHasItsName`, `TestRandomHistoriesWithPurges` in `maintain`.
- **Cost:** At level 6, a purge that needs either of those asks for level 7. A tombstone has some 30 bytes more for each ancestor.
