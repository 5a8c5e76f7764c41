# A push that a cold server relays

Topic: the log (replaced).

Replaced on 2027-01-05: [a cold server answers for itself](no-relays.md). The tests that are named here are gone.

## The problem

A server without a copy of a large repository hands requests to one that has. The first version was a streaming proxy.
The independent fault check paused a warm server for 20 s while a restarted one was relaying to it: 13 pushes waited out
the pause and were then broken off, although the server that they had been sent to was healthy.

The proxy could not try elsewhere. The paused server might have proposed the push already, and a second server would
give it a second id. If the ref went back to its old value in between, the push would apply twice.

## Options

- **Never relay a push.** The cold server would have to download the repository, 30 GB, before it could check one.
- **Relay only the check**, and propose from the cold server. That needs the refs there, 75 MB, to read the verdict.
- **Use the API's idempotency keys.** They remember successes, so a refusal by the second server would not bind the first.
- **Let the cold server choose the entry's id.** The log already applies an id once, and gives everyone the same verdict.

## What was chosen

The last. The cold server keeps the request, in a scratch file if it is large, names the entry, and watches the warm
server with the pings that watch a committer. Two details took thought:

- A collection can make an entry stale, and it is then proposed under a new id. Both servers must pick the same one, and
  only after the log has called the old one stale. So the next id is a function of the last.
- The second server may have reasons of its own to refuse, such as being busy. Those do not bind the first, so it may
  pass on the log's verdict and nothing else.

`TestRelayedPushOutlivesAPauseAndAppliesOnce` stages the pause with real processes. The price is that a large push is
stored twice on its way, and that the cold server reads the index once to stamp the id.

## Afterwards

A later fault check found pushes that the second server had good reason to refuse, for a missing object, ending with no
answer. It now spends the shared id on an entry that cannot apply, which makes its refusal the log's. Three pushes in
453,000 operations on 320 servers still ended with an unknown outcome. We blamed the partitions in which it happened,
but the cause was a collection: the log called the spent id stale, which binds nobody, and the server gave up. It now
spends the successor too. `TestRefusalOfARepeatedPushBindsTheServerThatHadItFirst` stages that.

Later a push took 16 s on a healthy server during a split. The logs did not say where. Our first guess was a warm server
that had lost its storage but still answered pings: a test showed that a relayed push waited 8 s for one. But no such server had logged
that push. We shortened that wait and two others that could have added up, without learning which it had been. A warm
server now has 3 s and a second for each MiB, a copy that is built for a request leaves peers alone after one slow one,
and a parent that does not answer pings is given up at once. The same seed has passed since.

## Long relayed answers

A cold server held back 4 MiB of a relayed read, and streamed the rest. The fault check then cut the peers apart under a
slow reader, whose fetch was broken off 17 s after it began. Two servers do not send the same bytes, so an answer cannot
be resumed elsewhere, and answering it locally would make the cold server download the repository. Neither was built.
The answer is now taken in at the warm server's speed, up to 256 MiB or 4 s, and the same seed has passed since. That
narrows the window and does not close it. A relayed clone starts later by that much, which was not measured.

## A slow push (2027-01-04)

The id was stamped once, so a relayed push was void if 8,192 others landed during its upload: 33 s at 250 pushes a second.
A direct push takes a new stamp, but servers that share an id cannot each choose their own. So a void id has a successor, as
a stale one does: the same nonce, one window later. That is not enough for an upload that outlasts two windows, since the log
then no longer remembers whether another server used the id. So each server follows the id's fate while it checks and uploads.
One that is first given the push after two windows cannot know, and says that the outcome is unknown.
`TestSlowRelayedPushIsNotVoidAndAppliesOnce` has two servers wait through one window and through three.
