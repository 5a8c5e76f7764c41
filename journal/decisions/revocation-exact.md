# Revocations are looked up on disk, and limited by a rate

Topic: around Git.

2027-01-04. This stands. It replaces [the ranges](revocation-room.md) of 09d1275.

**The problem.** Revocations are [refs of a reserved repository](revocation.md), and every server parsed all of them into
its heap at each change. So the list needed a bound: 16,384 entries for the descendants of one token, beyond which old
entries were folded into a range of ids. An independent check showed that a range revokes tokens that nobody revoked. A child could
end its siblings that way, and so could 16,384 honest agents that each revoked their own token in a day. The parsing also let
one flood slow other subjects' revocations from 0.3 s to between 4 and 22 s.

**The wrong guess** was that the list had to be bounded in size. Only its place in the heap required that. Ref tables
hold millions of names on disk, so a server now keeps a confirmed snapshot and looks names up in it. The rules for how
old that snapshot may be have not changed. A lookup that meets a corrupt block has the table repaired, or refuses the request.

**Names.** An entry means "this token, if it descends from that one". Its key is a hash of the two ids. With the token's id
alone in front, a check would need fewer seeks, but a stranger could pile entries under a victim's id and slow its every
request. Each entry is two refs, `refs/revoked/KEY-UNTIL` and `refs/expires/UNTIL-KEY`, since checks need the order
of keys and pruning needs the order of time.

**The cost of a check** of a token that is not revoked, from `go test ./internal/server/revocation -run xxx -bench Check`
on one core of a busy machine:

| entries | never narrowed (1 seek) | narrowed twice (6) | narrowed 8 times, the most (45) |
|---|---|---|---|
| 0 | 0.08 µs | 0.08 µs | 0.08 µs |
| 1,000 | 1.8 µs | 11 µs | 72 µs |
| 1,000,000 | 2.5 µs | 14 µs | 134 µs |

That is small beside the read of storage that a request waits for, so there is no cache of answers to keep right.

**Pruning** is done by the list's primary, in the background, after a change. It reads `refs/expires/` from where it last
stopped up to the first entry that has not expired, and deletes 2,000 entries in each push until none is left. With 30 ms
added to every call to storage, it dropped 100,000 of 200,000 entries in 7.3 s, and revocations made meanwhile took at
most 0.22 s. That is 13,000 a second, as many as one subject can add through 130 servers.

**The rate.** Each server takes 1,000 revocations from a subject at once, and then 100 a second. A flooder's parent and
siblings have the same subject, so one queue for the subject would let it keep them out. So would one queue for each token,
since it can mint any number of children: `TestFloodOfRevocationsHarmsOnlyItsSender` fails that way. The queues
therefore form the same tree as the tokens, and each passes one request at a time to the one above. Under a flood from 1,000
clients, every relative in that test waits at most three turns, or 30 ms.

**What it costs.** The rate is counted by each server, so a subject can add 8.6 million entries a day through each, and
they stay until a day after its token expires. Revoking the flooder stops that, but does not remove them. A server with an empty disk
must download the whole list before it admits any token.
