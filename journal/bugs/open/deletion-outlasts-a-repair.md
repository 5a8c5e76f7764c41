# A sweep's deletion that is on its way can outlast the repair of a deleted fork's pin

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** The work on [a wider race](../fixed/sweep-undoes-a-repair.md).
- **Showed:** The bucket has lost a deleted fork's pin, and a sweep of the parent sends the deletion of its files. That request is held, or its server is paused, while `repair` pins the files, reads them all and exits with 0. Then it lands.
- **Cause:** A deletion cannot be made conditional on another key. A living fork copies such files to new keys, but no kind of entry gives a deleted repository other files.
- **Fix:** The sweep looks for such pins just before each deletion, and the repair reads the files after it has pinned them.
- **Left:** The time from that look until the deletion lands. Nothing in format 8 can close it: the files must keep their keys, and the request cannot be called back.
  `verify` names the files, and another repair puts them back from the same copy. An undelete does not rely on the pin.
- **Test:** `TestRepairedPinHoldsAgainstADeletionOnItsWay` in `maintain` is expected to fail.
