# Idempotency keys are part of the log's state

Topic: around Git.

This stands, but for the limit of 16,384, which [key-ownership.md](key-ownership.md) replaces.

An entry's id stops one request from applying twice. A client that got no answer sends a *new* request, perhaps to
another server, perhaps while the first is still on its way. Only the log orders the two, so the key travels in the push
and `Apply` looks it up. No other design was built.

- **Deriving the entry's id from the key** would have needed no new state. But an id holds the position at which it was
  stamped, which two servers do not agree on, and is forgotten after 16,384 positions of anyone's pushes.
- **Comparing the ref with the wanted value** fails when the ref has moved on, or gone there and back.

So the state keeps the last 16,384 receipts, and checkpoints carry them. A repository that has seen no key has no tree
for them.

Two things were not obvious:

- **Refusals need receipts.** Suppose the first attempt is slow, its repeat is refused because the ref has moved, and the
  ref then moves back. Without a receipt the first attempt lands after the client was told "no". The exception is a
  commit with no expected value: there "moved" only makes the server build it again.
- **The receipt holds the commit's id.** A repeat that built the commit again would give it another date and parent, and
  could not build it at all once the first had deleted the file. So the key is looked up before anything is built.
