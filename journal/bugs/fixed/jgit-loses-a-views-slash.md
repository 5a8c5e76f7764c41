# JGit's push through `/only/agent/4%2F` was shown `agent/42`

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of pushes through views.
- **Showed:** JGit's push through that URL listed `agent/42/y`. It could not delete or force that branch, but the refusal told it to end the URL with `%2F`, as it had. A fetch was right.
- **Cause:** The redirect spelled the view's last slash plainly, next to the one before the position. JGit made one slash of the two, and so [the view lost its own](view-loses-its-slash.md).
- **Fix:** The redirect has `/only/agent/4/*`, which is the same view, also to the build before this one.
  A proxy that decodes `%2F` and merges slashes still loses it, for any client. The guide now gives the star for that.
- **Test:** `TestViewOfAFolderHasNoOtherAgentsBranch` in `lab/e2e`.
