# A fork from before the collection serves the LFS objects of a dropped value

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check of [the fix for the repository itself](dropped-values-are-not-all-withheld.md).
- **Shows:** A mirror drops a branch with an LFS file, and the repository is forked before a collection has withheld it. A reader of the fork who knows the object's SHA-256 can download it for good.
- **Cause:** A fork takes its parent's catalog as it is. The mark comes later, in the parent's alone, and the fork has no dropped values from which its own collection could make one.
- **Fix:** A fork's collection asks each ancestor which objects it has withheld, or only its dropped values point to now. It marks those to which the fork's own packs no longer point, for the ancestor's depth, so the fork's administrators lack them too. That needs nothing of the fork's entry, so it covers forks that level 9 made.
  From level 10 a fork of a repository with LFS objects records whether any value had been dropped. If none had, nobody is asked. At first, if some had and that ancestor was gone, all that came through it was suspect. That [lost the fork its own objects](deleted-parent-hides-a-forks-lfs-objects.md), and was taken back.
- **Not chosen:** To hide each inherited object that has no pointer, without asking: a fork would lose those of its own deleted branches. To have the parent mark its forks: there may be a million.
- **Left:** [A fork whose parent is deleted or renamed before the fork is collected](../open/orphaned-fork-serves-a-dropped-lfs-object.md).
- **Cost:** Such a fork's collection marks the ancestor twice. Making a fork takes no more requests.
- **Test:** `TestForkFromBeforeACollectionLacksTheLFSObjectOfADroppedValue` in `admin`.
