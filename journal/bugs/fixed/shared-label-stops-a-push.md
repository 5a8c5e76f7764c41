# A push was taken for a copy of another at the same URL

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the label in a push's URL](../../reviews/checked-labels.md).
- **Showed:** Two pushes to different branches were posted to one URL with a [label](git-push-refused-as-a-copy.md). The second was not made, and was told that its other copy may have applied.
  Clients that keep the URL from Git's warning do that if they list at once, or if they are not redirected again.
- **Cause:** A push was stopped by any verdict with its label, even an acceptance.
- **Fix:** Only a refusal stops it. The copy of a push that was accepted is stopped anyway, since its refs have left their old values.
- **Test:** `TestSecondPushAtALabelledURLIsNoCopy` in `lab/e2e`.
