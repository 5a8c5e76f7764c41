# A key's repeat can get another answer after four kinds of refusal

2027-01-09. **The contract.** Class: wrong answer.

- **Found by:** An independent reading of the documents.
- **Showed:** A commit with a key got `over_limit`. Once the limit was raised, the same request applied. A copy that a proxy has held would too. That breaks `key-answer` and `refused-is-final`.
- **Cause:** `over_limit` and `forbidden` are not logged as the key's answer. An `unauthenticated` request has no holder, and so no key. One that is `invalid` before it is decoded has no digest, but each true repeat of it is invalid too.
- **Tried:** With `Idempotency-Final`, which Kedge's clients send, [a limit's refusal is logged](limit-refuses-a-copy.md). That was made the default, and this entry's test then got one answer.
  But it refused use that the manual allows. A program that repeats its request once the limit is lifted got the stored `over_limit`, as it would for an hour, and `TestEveryWayInIsLimited` failed.
  So did `TestAKeyOutlastsTheForkThatItLanded`, on a stored `forbidden` for a merge's source. The change was not kept.
- **Left:** That repeat and a proxy's held copy are the same bytes, so a server cannot take one and refuse the other. Only the caller can choose, and the header is how it does.
  With either default, a caller who may not write cannot be allowed to add refusals to the log.
- **Closed:** It is the contract. The first request changed nothing, as it said. The repeat is judged anew, and applies at most once. `Idempotency-Final` gives the other choice.
- **Test:** `TestLimitsRefusalIsTheKeysAnswerOnlyIfAsked` and `TestMalformedRequestLeavesItsKeyUnused` in `lab/e2e`.
