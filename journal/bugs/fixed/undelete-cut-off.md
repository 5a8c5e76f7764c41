# An undelete that was cut off left a fork that its parent's purge destroyed

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** An independent check of 5935a5c.
- **Showed:** A deleted fork had lost its hold, and the server that undeleted it was killed. A repeat was told that the repository existed. At 17 of 35 points, the parent's purge then took its packs.
- **Cause:** The undelete logged the fork with the unheld files, and copied them afterwards.
- **Fix:** It copies packs, ref tables and LFS objects to the new repository's keys first, and the fork's entry links the copies. An ancestor whose LFS objects were all copied is marked so, and needs no hold.
  At first the deleted fork's checkpoint could still have the parent's ref table, which a cold start loads before it replays the undelete. [An independent check](../../reviews/tests-after-format-5.md)
  lost the repository that way with no kill. That checkpoint is now replaced first.
- **Not tried:** Holding that ancestor's LFS folder first, to record the copying as a living fork does. A hold is matched by name, so that of a killed attempt would vouch for the deleted fork at the repeat.
- **Test:** `TestUndeleteWhoseServerDiesAtAnyWriteCanBeRepeated` in `server` knows no mechanism.
  `TestUndeleteThatIsCutOffLosesNothing` in `maintain` kills it at every write. `TestForkOfAForkWithNoPinThatIsCutOffLosesNothing` does the same to a fork, which already had its parent copy first.
- **Cost:** The name stays free while the files are copied, so a push can take it. A killed attempt's copies wait for a sweep.
