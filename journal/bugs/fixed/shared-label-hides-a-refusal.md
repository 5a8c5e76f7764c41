# A refused push's copy applied if its label was shared

2027-01-05. **Fixed.** Class: wrong answer. It came with [the fix for a shared label](shared-label-stops-a-push.md).

- **Found by:** [An independent check of three fixes for outages, and two for labels](../../reviews/checked-outages-and-labels.md).
- **Showed:** Two pushes were posted to one URL with a [label](git-push-refused-as-a-copy.md). One was refused while the other was on its way, and that one was then accepted.
  A late copy of the refused push applied, once the cause of the refusal had passed.
- **Cause:** The look for a label gave an acceptance before any refusal, and only a refusal stops a push.
- **Fix:** A push looks for a refusal, whatever else has the label.
- **Test:** `TestCopyOfARefusedPushIsStoppedThoughAnotherToItsURLWasAccepted` in `server` knows no mechanism.
  `TestCopyOfARefusedPushIsStoppedThoughItsLabelWasAlsoAccepted` in `access`.
