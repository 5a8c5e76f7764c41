# Using a deleted repository's name again dropped its undelivered events

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** With the receiver down for a moment, pushes and the deletion itself never came, and no post said `missed`.
- **Cause:** A new repository erased the old one's hooks and events.
- **Fix:** Hooks that are behind stay in the log as *parting* hooks, with the events that they lack, until they finish or their
  week is over. The successor sees none of it. To refuse the name instead would let a dead receiver block an undelete.
  An independent check found that the 1,025th parting hook silently ended the first, and that an undeleted repository's hook did not say
  `missed` once its earlier self had been given up. Now a deletion that has no room for its hooks is refused, and the next post says so.
- **Test:** `TestWebhookOutlastsTheReuseOfItsName` in `internal/server/api`, `TestPartingHookKeepsItsEventsForAWhile` in
  `internal/repo/maintain`, `TestUndeletedHookSaysThatItsEarlierSelfWasGivenUp` in `internal/server/webhook`, and
  `TestNoDeletionCostsAnEarlierHookItsEvents` in `internal/server`.
- **Cost:** New fields in the log's state. While a name has 1,024 parting hooks, its repository's hooks must be deleted before it can be.
