# An older server took a push's label for the end of its view

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the label in a push's URL](../../reviews/checked-labels.md).
- **Showed:** During an upgrade from `37349c4`, `git push --prune` to `…/only/agent/4/` was redirected by a newer server, and posted to an older one. It deleted `agent/42/y`. Either build alone [refuses that](view-loses-its-slash.md).
- **Cause:** The older build knows no [label](git-push-refused-as-a-copy.md), so it read `agent/4/~POSITION-LABEL` as the view. That view has no neighbours to spare, and the push had no position to be bound to.
- **Fix:** A URL with `/only/` is redirected with no `-LABEL`. Its label is [spelled as zeros before the position](git-push-refused-as-a-copy.md), which the older build reads past. At any other, the older build answers 400. A label before the view would get that too, but a relative redirect cannot safely reach there through a proxy.
- **Test:** `TestWhoIsRedirected` and `TestPushAppliesOnceHoweverGitGetsItsToken` in `lab/e2e`. The spelling for earlier builds went with format 5, which those cannot read.
- **Cost:** Through such a URL, Git can again be told that a push which a proxy sent twice is rejected, if a copy reaches an older server, or the proxy undoes the escapes that spell the label.
