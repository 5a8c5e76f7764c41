# Git said "rejected" of a push that a proxy's other copy had made

2027-01-05. **The contract.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A proxy sent a push twice, and passed on the second answer. Git said `[remote rejected]`, and the branch had its new value. So it was with a landing.
  In the other order, Git got the first copy's refusal, the cause of that passed, and the second copy applied. The push applied once, and nothing was lost.
- **Cause:** A push has no key, so a refusal spoke only of the copy that got it. Two clients that list at one position and push the same change send the same bytes, so nothing told a copy from a rival.
- **Fix:** [The redirect's URL](reposted-push.md) also has a random label. It becomes the last six bytes of the entry's or the landing's id, which the state remembers with the verdict. So the log's format is the same.
  - Before a push is refused, the state is asked for its label. If a copy was accepted, Git is told so in words, and the answer is broken off, as for any unknown outcome. It is not told "ok", since two clients could share a URL. A rival is refused as before.
  - The state forgets after 16,384 positions, or 30 s for a landing. Then the same change by the same subject, in the events since the listing, counts as a copy.
  - That holds for every refusal, also for a rate, a body that is cut short, or the server's own failure. If no copy is found and the log has not refused the label, the server logs an entry with it that no build can accept, and looks again.
    It does so only in a repository that exists, and within the limits. After a bad pack or its own failure it looks once more 0.3 s later, for a copy that had already left for the log.
  - A push or a landing is refused if the log has refused its label by the time that its pack is stored. A listing at a URL whose label has been used gets a new one.
  - Under `/only/` the label is spelled as 48 zeros before the position, some of them escaped, [so that an older server sees only the position](label-taken-for-a-view.md).
- **Left:** [The guide](../../../docs/operations.md) still tells proxies never to repeat a request. In each case the push applies once, and nothing is lost.
  - *A refusal for a limit stops no copy,* nor does one where there is no repository yet. **Tried:** logging these too. That ended the tests' cases, but [let a client write past every limit](refusals-fill-the-owner.md), so it was undone.
    A small allowance of such entries would still grow without end, and be gone when a client is over its rate, which is when it is needed.
  - *A server that cannot log its refusal stops no copy.* It has no store, or one that takes over a second, or no memory for an entry. **No fix is possible:** only the bucket could tell the other copy's server.
    This one could only call the outcome unknown, and it has promised a plain and prompt refusal in just those cases, to every client, with or without a proxy.
  - *A client that is not redirected has no label.* Nor has one under `/only/` whose escapes a proxy undoes. **No fix is possible:** its copy is the same bytes as a rival's push, or as its own repeat a day later, and those must be answered.
    **Tried:** an unknown outcome whenever the ref already has the new value. That ends the test's case. But whoever posts a push again to learn its outcome is then never answered, and a rival's push fails as unknown though nothing is wrong.
  - *A refusal stops no copy that has already left for the log,* and lands after it. An independent tester sent both copies at once, to a server that could store no pack and to one that could: 20 of 20 were rejected and made.
    **Tried, and kept:** the later look. It made that 0 of 20, and 0 of 312 with copies up to a second apart that met a quota or were cut short. But no wait is long enough for a server that stalls, and a busy server does not wait, since it needs the memory.
    One id for the entries of all copies would need no new format. It was not built: two clients that share a URL would both be given the verdict of one. **Tried:** the log judges a push stale if it has refused its label. That ends the test's case, but changes the verdict of entries that logs already hold:
    `TestCopyOfARefusedPushIsStoppedThoughItsLabelWasAlsoAccepted` has one that is accepted today, and would vanish in a replay. So it needs a new format, and older servers would refuse each repository at its first refusal.
    Every replica would also look through the verdicts for every entry, one after another, which a busy repository has no time for (see the cost). It was not kept, since it risks acknowledged pushes to mend a message.
  - *A refusal stops no copy that comes over 16,384 positions later.* Events do not record refusals, and old records are deleted. Two things were **tried**, and each ends the test's case.
    To refuse any push whose listing is that old also refused a plain slow push: at 5,000 a second, any that takes 4 s. A key in the bucket for each refusal, which such a push reads, has no time after which it can be deleted.
    100 pushes over their rate left 100 keys, so a client could fill the bucket past every limit.
- **Closed:** What is left is the contract. A proxy makes two requests of one, each gets an answer that is true of itself, and the push applies once. Stock Git's server does the same, in both orders. The guards above stay.
- **Test:** `TestGitIsNotToldThatAPushWhichWasMadeIsRefused`, `TestCopyOfARefusedPushDoesNotApply`, `TestCopyOfAPushThatTheLogNeverSawDoesNotApply`, `TestCopyThatIsCutShortIsNotRefused` and `TestCopyOfAPushThroughAViewIsToldFromARival` in `lab/e2e`.
  `TestCopyIsNotRefusedAfterItsLabelIsForgotten`, `TestRefusalBeforeTheLogLooksForACopyAndStopsAnother`, `TestRefusalStopsACopyThatHasArrived`, `TestRefusalAndACopyThatItCrossesAgree` and `TestFailedServerAnswersPromptlyFromWhatItKnows` in `access`.
  `TestPushThatIsSentTwiceAppliesOnce` and `TestRefusalStopsOtherCopiesIfItIsLogged` show the contract.
- **Cost:** A change of protocol: the URL ends in `/~POSITION-LABEL`. The form without a label still works. Older servers answer 400 to the new one, so [pushes fail while a balancer has both](../../../docs/operations.md#upgrades).
  A redirected push looks twice through the verdicts that are stamped after its listing, in memory. Above 700 pushes a second to one repository, stamps lie ahead, and that is up to 12 s of pushes.
  One look through 52,000, as at 5,000 a second, took 0.9 ms. That would be about 9 more cores in all. No load was run.
  Once labels are forgotten, a refusal also reads those events, and a rival with the same subject and change gets an unknown outcome.
  A refusal that was found before the log now waits up to a second for an entry, one for each label, and is charged about 256 bytes. A bad pack is refused 0.3 s later still, after one more read of the index.
  A server that has failed or is too busy says so up to a second later. In an outage, so does one that refuses for a rate.
  Of two pushes that share a URL, one that is still uploading is refused if the other is. Under `/only/` the URL is about 100 characters longer.

## Format 5, 2027-01-08

[The log now answers a request once](../../decisions/one-table-of-receipts.md), so a refusal that is logged stops every copy: one that had already left for the log, and one that comes much later.
The later look, the scan and the zeros are gone.

What is left is a refusal that is not logged: for a limit, where there is no repository, with no store, or for a client that has no label. So is a refusal beyond 32,768 in one
hour, if its copy also comes 16,384 positions later. No server can stop that copy. Only the bucket could tell another server of the refusal, and in each case a write is either impossible,
or is what the limit exists to bound.
