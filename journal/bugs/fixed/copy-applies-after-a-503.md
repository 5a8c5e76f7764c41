# A request can apply though another copy of it got 503

2027-01-09. **The contract.** Class: wrong answer.

- **Found by:** An independent reading of the documents.
- **Showed:** One copy of a commit went to a server without storage, and got 503. The other went to a healthy server, and applied. That breaks `refused-is-final`, if a proxy made the copy.
- **Cause:** A refusal stops other copies only if it is logged, and 503 is the answer of a server that cannot log.
- **Left:** A server without storage sees the same whether or not there is a copy. So no answer is both a refusal and always true.
- **Tried:** The API answered a change that found no storage with 504. The test's first copy then got `unknown_outcome`, which is true.
  It was not kept: no client, even one with no proxy, could learn in an outage that nothing had changed. A busy server's 503 would have had to go the same way.
- **Closed:** It is the contract. The 503 is true of the request that got it. The other copy has no answer, so it may take effect later, and with a key it applies once.
- **Test:** `TestCopyAppliesOnceAfterItsTwinGot503` in `lab/e2e`.
