# A request can apply though another copy of it got 503

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the documents.
- **Showed:** One copy of a commit went to a server without storage, and got 503. The other went to a healthy server, and applied. That breaks `refused-is-final`, if a proxy made the copy.
- **Cause:** A refusal stops other copies only if it is logged, and 503 is the answer of a server that cannot log.
- **Left:** A server without storage sees the same whether or not there is a copy. It could call every outcome unknown, but no client could then learn that nothing had changed. Nothing was built.
- **Test:** `TestCopyDoesNotApplyAfterItsTwinGot503` in `lab/e2e` is expected to fail.
