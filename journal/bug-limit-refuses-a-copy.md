# The Go client said `over_limit` of a commit that was made

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Showed:** A proxy sent a commit twice. The first was still being stored, and had taken the owner's last room. The client got the second's `over_limit`, and then the first applied.
- **Cause:** A limit's refusal is not logged as the key's answer, so it stops no other copy. The client took it for the outcome if it had sent only one itself.
- **Fix:** `Commit` and `Land` send `Idempotency-Final: true`. The server then logs that refusal as the key's answer, or gives the answer that the key has by then. So it does
  if a landing's source can no longer be read. The client believes `over_limit` only if it has a position. An earlier server ignores the header, and the client then ends with `unknown_outcome`.

  **Still open:** `Create` and `Fork` have no key, so there a refusal speaks only of the copy that got it. They send one request, and cannot know that a proxy made two.
  To look at the name afterwards does not help, since the first copy may apply later still. Only an entry in that name's log could stop it, and an owner with no room could then make logs without end.
  To call every such refusal `unknown_outcome` would be true, but no caller would then learn that a limit refused it. The repository that is made is the one that was asked for, and is counted.
- **Test:** `TestCommitThatALimitRefusesDoesNotApplyThroughACopy` in `client`. `TestCreationThatALimitRefusesDoesNotApplyThroughACopy` is expected to fail.
- **Cost:** One entry for each such refusal. A caller of the Go client that gives its own key needs a new one after it, as after any other refusal. Requests without the header are as before.
