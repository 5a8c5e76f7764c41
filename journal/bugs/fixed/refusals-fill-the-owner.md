# Pushes that a limit refused were logged, and used up the owner's room

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a push that is refused as a copy](git-push-refused-as-a-copy.md).
- **Showed:** A subject that could add no byte sent 1,200 pushes, most of them over its rate. All were refused, and yet the bucket gained 160 KB and 60 logs. Another subject's push was then refused for the owner's limit.
  While the store took no writes, a refusal for a rate, a limit, a bad pack or a conflict took 12 s, where it had taken none.
- **Cause:** That fix logged the label of every refused push. No limit applied to the entry, and it waited as long as any other.
- **Fix:** A request that is past a limit only looks for a copy, and logs nothing. Any other refusal's entry is charged as bytes, and is left out if there is no room. It begins no log, and is waited for a second at most.
  [An older way](empty-deletions-pass-limits.md) to the same end is still open.
- **Test:** `TestRefusalForALimitIsNotLogged`, `TestLoggedRefusalsAreCharged`, `TestRefusalBeginsNoLog` and `TestRefusalIsPromptThoughStorageHangs` in `access`.
- **Cost:** Part of that fix is undone: a refusal for a limit, or of a repository's first push, again stops no copy.
