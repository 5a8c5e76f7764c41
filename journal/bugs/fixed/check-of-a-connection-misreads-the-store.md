# The check of a new connection failed on stores that had worked, and hid a refusal

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of forgotten keys and of checked connections](../../reviews/checked-keys-and-pools.md).
- **Showed:** An independent check staged three faults of [checked connections](store-changes-and-changes-back.md). Nothing was lost, and no release had this.
  - A store closed each connection after one answer, and did not say so. Calls failed, since the check took that answer.
  - A store sent a 1xx reply before each answer. Calls failed, since the check took it for the answer.
  - A store refused the credentials. Reads and listings were retried for 9 s, and then called the store unreachable.
- **Cause:** The check read one reply, believed that the connection would last, and dropped the status of any failure.
- **Fix:** It skips 1xx replies. A refusal ends the call at once, with the store's words but not its status, which must not pass for a lost race.
  Once a connection has broken just after its check, new ones are checked twice, until one gives both answers. One that gives only the first counts as closed by the store.
  The request that met the break is not sent again by this, since it may have arrived.
- **Test:** `TestStoreThatClosesEveryConnectionUnannouncedIsUsed`, `TestStoreThatSendsInterimRepliesIsUsed` and `TestRefusedCheckOfAConnectionIsNoOutage` in `bucket`.
  `TestSwapWhoseCheckedConnectionBreaksIsSentOnce` guards the rule, and passed before too.
- **Cost:** One more read after such a break. With a store that closes unannounced, the first requests of a server fail once, so a swap among them has an unknown outcome.
  After that only its address is checked, like that of a store that says so.
