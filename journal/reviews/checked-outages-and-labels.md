# An independent check of three fixes for outages, and two for labels

2027-01-05. It had written none of them.

**Found and fixed:** [a shared label hid a refusal](../bugs/fixed/shared-label-hides-a-refusal.md), which one of these fixes had caused.
An older bug: [a wait that began before an outage was noticed ended too soon](../bugs/fixed/wait-before-an-outage-is-noticed.md).

| fix | verdict |
|---|---|
| [No entry without its date](../bugs/fixed/failed-read-begins-a-window-again.md) | Holds. Only read: the second read is retried for 9 s, as any is, and no caller's leaving ends it for the others. A failure is not remembered. It comes before the entry has an id, and a push is proposed again only after a verdict, so that request has sent no copy that could apply. |
| [The jam](../bugs/fixed/backlog-jams-memory.md) | Holds. Backlogs of 500 to 2,800 requests, of 64 or 512 KiB, from 1, 10 or 300 tokens: none took over 7 s, and no more were refused than before it. Only read: every wait has a limit, and a jam is judged anew at each tick. |
| [A sweep ends in an outage](../bugs/fixed/sweep-outlasts-an-outage.md) | Holds. Only silence of the whole store ends it. It outlasts an outage of 5 s, and skips a repository that never answers: `TestSweepOutlastsABriefOutageAndARepositoryThatNeverAnswers`. |
| [No label in a view](../bugs/fixed/label-taken-for-a-view.md) | Holds. It was read, and not run beside an older build. |
| [Only a refusal stops a push](../bugs/fixed/shared-label-stops-a-push.md) | It caused the bug above. The copy of an accepted push is still stopped by its refs. |

**Suspected, and not staged:** one tenant whose waiting requests hold a quarter of the small memory makes a jam for all, who then have only the ordinary waits.

**Tests:** each new one fails without its fix. They passed 15 times in a row in `lab/e2e`, 30 in `flow` and 40 in `maintain`, on a busy machine.

| changed test | verdict |
|---|---|
| `TestWhoIsRedirected` | As strict. It wants the exact URL, with no label in a view. `TestPushThroughAViewHasNoLabel` wants one elsewhere. |
| `TestNoCopyOfAPushAppliesIfGitSaysRejected` | Its old case is the same. It gained the view, as an expected failure. |
