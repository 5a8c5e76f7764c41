# Git said "rejected" of a push that a proxy's other copy had made

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A proxy sent a push twice, and passed on the second answer. Git said `[remote rejected]`, and the branch had its new value. So it was with a landing.
  In the other order, Git got the first copy's refusal, the cause of that passed, and the second copy applied. The push applied once, and nothing was lost.
- **Cause:** A push has no key, so a refusal spoke only of the copy that got it. Two clients that list at one position and push the same change send the same bytes, so nothing told a copy from a rival.
- **Fix:** [The redirect's URL](bug-reposted-push.md) also has a random label. It becomes the last six bytes of the entry's or the landing's id, which the state remembers with the verdict. So the log's format is the same.
  - Before a push is refused, the state is asked for its label. If a copy was accepted, Git is told so in words, and the answer is broken off, as for any unknown outcome. It is not told "ok", since two clients could share a URL. A rival is refused as before.
  - The state forgets after 16,384 positions, or 30 s for a landing. Then the same change by the same subject, in the events since the listing, counts as a copy.
  - A push is refused if the log had refused its label when it arrived. A listing at a URL whose label has been used gets a new one.
- **Left:** [The guide](../docs/operations.md) still tells proxies never to repeat a request.
  - *A refusal that is not in the log stops no other copy.* The server may be busy, over a limit, or unable to store the pack. Only the bucket could tell the other copy's server, and this one must refuse plainly
    and promptly when it cannot write there, or must not write for this client. To call all these outcomes unknown would break that promise for every client, with or without a proxy.
    A refusal for a rate or for the server's own failure does not look for an accepted copy either. A landing's refusal, which is mostly found before the log, stops no copy.
  - *A logged refusal stops no copy that has already arrived, or that comes after it is forgotten.* That matters only if someone removes its cause, such as a protection, between the two entries. A wrong old value
    is final anyway, since the ref has left it. To close this, a verdict would have to depend on the label, which is a new format of the log.
  - *A client that is not redirected has no label and no position.* Its copy is the same bytes as a rival's push, or as its own repeat a day later. It must repeat a push of unknown outcome until it is answered, so "unknown" would never end.
  - *A push to a URL with `/only/` has a position, but no label.* One was tried, and [lost data beside an older server](bug-label-taken-for-a-view.md). A view in the token has one.
- **Test:** `TestGitIsNotToldThatAPushWhichWasMadeIsRefused` and `TestCopyOfARefusedPushDoesNotApply` in `lab/e2e`; `TestCopyIsNotRefusedAfterItsLabelIsForgotten` in `access`.
  `TestNoCopyOfAPushAppliesIfGitSaysRejected` is expected to fail.
- **Cost:** A change of protocol: the URL ends in `/~POSITION-LABEL`. The form without a label still works. Older servers answer 400 to the new one, so [pushes fail while a balancer has both](../docs/operations.md#upgrades-and-keys).
  A redirected push looks twice through the verdicts that are stamped after its listing, in memory. Above 700 pushes a second to one repository, stamps lie ahead, and that is up to 12 s of pushes.
  One look through 52,000, as at 5,000 a second, took 0.9 ms. That would be about 9 more cores in all. No load was run.
  Once labels are forgotten, a refusal also reads those events, and a rival with the same subject and change gets an unknown outcome.
