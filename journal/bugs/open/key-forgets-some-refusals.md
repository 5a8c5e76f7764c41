# A key's repeat can get another answer after four kinds of refusal

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the documents.
- **Showed:** A commit with a key got `over_limit`. Once the limit was raised, the same request applied. A copy that a proxy has held would too. That breaks `key-answer` and `refused-is-final`.
- **Cause:** `over_limit` and `forbidden` are not logged as the key's answer. An `unauthenticated` request has no holder, and so no key. One that is `invalid` before it is decoded has no digest, but each true repeat of it is invalid too.
- **Left:** With `Idempotency-Final`, which Kedge's clients send, [a limit's refusal is logged](../fixed/limit-refuses-a-copy.md). That could be the default. It was not made so, since the manual lets programs use such a key again, and they would be refused for an hour.
  A caller who may not write cannot be allowed to add refusals to the log.
- **Test:** `TestLimitsRefusalIsTheKeysAnswer` in `lab/e2e` is expected to fail.
