# Limits on owners and tokens: one table, and tallies that are mostly never written

Topic: around Git.

2027-01-05. This stands.

## The problem

Clients are untrusted programs, and nothing bounded how many repositories, refs or bytes one of them made. Limits had to admit
3 million repositories and 2,500 pushes a second on one token, add no storage request to a push or a fetch, hold nothing for an idle
repository, and never refuse a deletion. But each repository has a log of its own, and nothing orders two of them, so no
one place knows an owner's total.

## The options

The figures here are arithmetic. Only the chosen design was built.

| | cost | why not |
|---|---|---|
| Reserve in a log of the owner's before each change | One more commit: 60 ms on a floor of 90 | Exact, but every push pays. |
| Sum what the daily sweep sees | Nothing | A day late. At 250 a second, a flood makes 21 million repositories meanwhile. |
| An object for each account | A read whenever a server meets an account | With millions of owners most requests meet a new one, and must wait or go unchecked. |
| Refs of a reserved repository, as revocations are | A push for each tally | A ref has no room for numbers, so they would need objects, packs and collection. |
| **One object, and tallies on each server** | A conditional read each 15 s on a server in use | Chosen. It is approximate. |

A tally is written only once it is 0.1% of a limit. Under the defaults that is 16 GiB, or 10,000 refs or repositories, on one server,
so most accounts never enter the table. Tallies drift: servers die, collection frees bytes, a restore puts an older index back. Rather than
track each cause, an owner is counted again from the bucket, above all when it is refused. So an error against a tenant mends itself.

## What a token has stored

Nothing records which token's bytes survive a repack, and its branches are often deleted by others or by expiry. A total for a token
could only grow, until any limit stopped an honest client. So a token is limited in what it adds in a day. That also stops a token which
spreads its flood over many owners, as no owner's limit can. For a like reason an owner's refs are limited in each repository: a total would
need every repository's log to be replayed for a count, and would charge each fork for 2 million refs that it shares.

## Files that only a fork needs

An owner's bytes were first all that lay under its prefix. An independent check saw that anyone who could read a repository could then fork it after
each repack, and so fill its owner's limit with files that no deletion freed. A count now leaves out what the sweep would delete but for other owners' forks,
and opens only the repositories that have forks. Charging the fork's owner would be fairer, but finding an owner's forks takes a replay of each of its logs.
So at first nobody was charged, and a token that spanned two owners could shed bytes without end: push, fork, delete.

But the parent's count knows whose forks hold each file. So the swap that takes those bytes off the parent's owner now puts them on the forks' owners, in their
rows of the table, under the lender's name. Until that count they are still the parent's, so at no time are they nobody's. When a borrower is refused, its lenders
are counted in turn with it, which is how a deleted fork is noticed. A fork of another owner's repository needs some room, or a full owner could go on borrowing.

| not chosen | why |
|---|---|
| Charge a fork in full when it is made | Forks of a 30 GB repository would cost 30 GB each while they add nothing, and a token could make 550 a day. |
| A marker under the fork's own prefix, for its owner's count to find | One more write for each fork, and a new kind of key to sweep. An owner that only forks would still never be counted. |

An owner with no limits of its own is forgotten if 4,096 others are nearer theirs. Its borrowed bytes then return at the lender's next count.

## Wrong guesses

- *A rate can be checked on arrival.* A push does not say until its second request whether it only deletes. So its refusal is decided on
  arrival and delivered once its commands are known.
- *An entry shows the bytes that it adds.* A restore uploads its files before it has an entry, so a refused one would have stored them
  all. Bytes are charged where they are stored.
- *Retry after one request's worth.* A client would then spend it on a listing and be refused the fetch, for ever. It is told to wait for ten.
- *Relayed requests need not be counted again.* Any client can claim to be relayed.

## What it costs

`go test ./internal/repo/limit -bench Push` gives the processor time of one request and one change: about 4 µs, on a busy machine.
