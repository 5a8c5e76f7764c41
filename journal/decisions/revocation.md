# Revocations are refs, pushed to all servers and polled only while in use

Topic: around Git.

Tokens are checked offline, and that must stay free: no request may gain a read of storage, and an idle cluster must make
none. Those two rule out the exact answer, which is to confirm the list for each request as refs are. So revocation is the
one promise besides retention that rests on time, and it is stated that way: 30 s.

- **Telling peers alone** misses a server that is cut off from them, which can still serve.
- **Polling on a timer** costs an idle cluster requests for ever.
- **Polling in the background when a request finds the list old** would let a revoked token through once on each idle
  server, however long after.

What was built tells every peer before it answers, and has two ages. After 15 s a request starts a read and does not wait.
After 30 s it waits. A server in use never reaches the second, and an idle one reads nothing:
`TestChecksNeitherWaitNorRead` makes 6,000 checks in a simulated minute with no wait and at most four reads, and sees none
in the next hour.

The list is the refs of a reserved repository. A new kind of entry was the alternative, but refs come with checkpoints,
collection and a record of who did what, for no new format.

Kedge keeps no list of tokens, so it cannot tell whether an id belongs to the caller's descendant. Such a revocation is
stored with the caller's id, and matches only tokens that have both in their line.
