# "Revoked" is said only with proof

Topic: around Git.

2027-01-09. This stands.

**The problem.** A revocation's answer made three claims that it could not know, and an independent check showed each to be false.

| it said | but |
|---|---|
| `servers_unheard: 0` | The store held a commit's swap for 13 s. The change had been forgotten after 12, and then applied. |
| the same | A draining server had been cut off for over 30 s, and still took the token. Gossip cannot tell it from one that has stopped. |
| "Revoked", with status 0 | The argument was a subject. Any text that did not look badly copied was taken for an id. |

**The options.**

- *Wait longer than 12 s, or 30.* Each number is the same guess.
- *Have the log refuse a revoked token's entries.* Revocations are in another log, so that would swap the index of every repository that the token covers.
- *Keep a list of ids.* Tokens are minted offline.
- *Take the shapes of Kedge's ids,* 26 letters or 32 hex digits. A mistyped one would pass.

**The choice.**

- **A change is in flight until the log has decided it.** Whatever ends with an unknown outcome reports how to settle it, through its context. For an entry, that logs an `Abandon` under the same id: the first verdict counts, and the format had that operation already. For the table of limits it is one more swap. A revocation settles its token's changes at once. Otherwise that is done after a minute, so that they can be forgotten.
- A landing is in flight at its stacker, which checks the token last. Its receiver's wait proved nothing.
- A `gc`, purge, `verify` or sweep is in flight as a whole, on the server that does the work, and ends when its token is revoked.
- **Servers are counted from one listing of `cluster/members/`** for each round of revocations. Each writes its entry every ten minutes, and others remove only one that has missed seven of those, by the store's clock. At 400 servers that is 0.7 writes a second. A server that stops with a change undecided leaves its entry, and one that finds its own name's entry at its start confirms nothing until others would have removed that. Meanwhile it leaves its own when it stops.
- **An id must have Kedge's checksum,** which narrowed tokens had already, or come with `exact`.
- The command exits with 3 unless all have confirmed. With `--bucket` it can ask nobody.

**What it assumes.** Nothing that a dead server has sent reaches the log over an hour later. A server counts as dead only once [its address shows that](../bugs/fixed/paused-server-counts-as-dead.md). Without some bound, one crash would leave every later revocation unconfirmed.

**Why the log gives no earlier proof.** A dead server's swap can be on its way to any index that the token covers, and its entries to any committer. Only an entry in each of those logs could end them. For `acme/*` that includes names which have no log yet.
For a token that names its repositories it could work: an entry that makes all earlier ones stale, logged 30 s after the revocation, when a server that is only cut off admits nothing more. It is not built. A large cluster will therefore often answer that a server is unheard, though the token is refused everywhere within 30 s.

**What it deleted.** The 12 s of an unknown outcome, the 30 s of a drain, the use of gossip's absences, and the patterns of stray text in an id.
