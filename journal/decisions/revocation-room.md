# A full list of revocations folds, and refuses nobody

Topic: around Git (replaced).

2027-01-04. This no longer stands. The ranges (09d1275) revoked tokens that nobody had revoked, and
[an exact list](revocation-exact.md) replaced them.

Each subject had a quota of revocations, with places set aside for each level of narrowing. An independent check filled
it from a read-only token, and then sent 2,700 requests at once. All passed the count before any was logged, so they took
the parent's places, and the parent could not revoke the attacker.

Making the count atomic would have closed that race and no more: siblings shared their places, so one could still stop
another from revoking itself. No quota can do better. Minting stores nothing, so any number of tokens can ask to be
revoked, and a bounded list must then refuse, or revoke more than it was asked to. The third way is to store each token
when it is minted, which would put a write in the way of every agent's start.

So the list revokes more, and aims at whoever filled it. An entry is stored under the line of tokens that it belongs to.
When the descendants of one root have 16,384 entries, the next request walks down from the root, into the child with the
most, until it reaches a token that accounts for at least half of those beneath it. The older half of them become one
range: "this token's descendants with ids up to X". Narrowed ids start with their time, so the range takes the oldest.
That clock only chooses the bystanders. A revoked token stays revoked whatever it says.

Folding is a push of its own, before the revocation's. In one push, a flood's rivalry over the entries to delete could
have kept the parent's revocation out. The price is that racing requests overshoot the room by one each, until the next.

Old entries were dropped by the server's clock, so one server that ran a day fast could have brought revoked tokens back.
They now go by the bucket's.
