# The Go client said `over_limit` of a commit that was made

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of a restore's consent](../../reviews/checked-restore-consent.md).
- **Showed:** A proxy sent a commit twice. The first was still being stored, and had taken the owner's last room. The client got the second's `over_limit`, and then the first applied.
  So it was with `Create` and `Fork`. In the same way the client and the commands said `exists`, `not_found`, `moved`, `unauthenticated` or `forbidden` of a change that a copy had made.
- **Cause:** A refusal that is not logged as a key's answer stops no other copy. The client took it for the outcome if it had sent only one itself.
- **Fix:** `Commit` and `Land` send `Idempotency-Final: true`. The server then logs a limit's refusal as the key's answer, or gives the answer that the key has by then. So it does
  if a landing's source can no longer be read. The client believes `over_limit` only if it has a position. An earlier server ignores the header, and the client then ends with `unknown_outcome`.

  Any other change goes through `client.Call`, which turns its refusal into `unknown_outcome`. The refusal is that error's `Cause`, and begins its message. It stays a refusal if every copy
  must get it: the request is malformed, the token does not cover it, or the name was taken when its position was read. No change is sent with a token that was refused for that read.
  A client with no `Token` was at first believed to change nothing. But its transport or a proxy may add one, and it then said `exists` of a repository that it had made.
  To make a creation's refusal final would take an entry in that name's log, and an owner with no room could then make logs without end.
- **Test:** `TestCommitThatALimitRefusesDoesNotApplyThroughACopy` and `TestNothingIsSentWithATokenThatWasRefused` in `client`. Since [named positions](../../decisions/name-what-was-seen.md), a change with no key gets
  the server's own refusal: `TestRefusalSpeaksOfTheCopyThatGotIt` in `client`, and `TestCommandThatIsSentTwiceAppliesOnce` in `admin`.
- **Cost:** One entry for each refusal of a commit by a limit. A caller of the Go client that gives its own key needs a new one after it, as after any other refusal. Requests without the header are as before.
  A caller that looks for a code after a change with no key must ask `Error.Refusal`, even if there is no proxy. That includes a fork of a parent that does not exist.
