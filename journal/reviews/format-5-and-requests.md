# An attempt to break format 5, the table of receipts, a push's position, and ticks

2027-01-08. An independent check of the changes since 5935a5c, by reading them and by real runs. It found no lost data.

## Found

- [JGit and go-git lost their position](../bugs/fixed/position-on-another-connection.md) with `--own-connections`. Fixed.
- [A landing that was posted again was called rejected.](../bugs/fixed/reposted-landing-called-rejected.md) Fixed.
- Of `a/Web` and `a/web` in a bucket of format 1 or 2, the guide's script imports only the first, and names the other. The guide now says what to do.
- An old server cannot check any token once a new one has written a revocation. The guide now says so.
- Not fixed: a Git with a credential helper, whose remote is the URL from its warning, posts to that seal for good. To make again a branch that it has
  deleted then always ends as "sent twice", even with `-o kedge-since`. [Such a URL must not be kept](../bugs/fixed/helper-push-has-no-position.md), but the answer does not say that.
- Not fixed, and only read: a push with `-o kedge-since` has no label. If it is posted twice, the second copy is called rejected. (Both were then fixed: the printed option has a label, and the later of two positions counts.)

## What found nothing

| what | how |
|---|---|
| an upgrade under load | Three servers of 5935a5c were killed under the fault check's load, and new ones started on their caches. 11,541 operations broke no rule of safety. The 25 repositories that were verified are whole. |
| the same, with one old server left | 11,538 operations. The recorder files that server's 62 refusals, "written by a newer Kedge", as conflicts. Filed as refusals, they break no rule. |
| old `gc` and `sweep --bucket` | Past the window, on a deleted parent whose fork had moved on. Forks, a fork's fork, and old and new LFS objects stayed whole. |
| what old servers left | Keys gave their old answers, a refusal's too. Webhooks delivered their backlogs, a deleted repository's too. An old deletion was undone. |
| formats 1 and 2 | The guide's script brought refs, default branches, LFS objects, a setting, a fork and an empty repository. |
| replay against checkpoints | 60,000 random entries, with labels, keys, refusals, deletions, purges and expiry, gave the same verdicts, keys' receipts and dates. |
| copies of a push | 800 schedules of `TestSchedulesWithCopies`. Its planted bug showed in 10 of 12. |
| clients | Git, libgit2 and Dulwich keep their position with and without the flag, in pushes of 10 bytes and 3 MB. So does Git with git-lfs. After a restart in its hook, it was refused only where it was ambiguous. |
| indexed history | Six segments gave the right answers warm, cold, and after one was lost and repaired. `verify` noticed the loss, and an undelete kept the events. |
| ticks | With a window of 6 s, a commit that was pushed over went after 7.1 to 8.6 s: plainly, and with a pause, a kill, or a counter that was lost, damaged or put back. |

Not staged: format 4's keys at the end of their hour, and an announced marker, a carried record or an open collection at the very moment of the kill.
