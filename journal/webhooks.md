# Webhooks: a cursor in the log, and a marker for each hook

The events are in the log already, so a hook needs no queue, only a cursor. A sender posts, and then logs that it has.
Two senders at once repeat events and never skip one, so nothing has to elect a sender.

The hard part is to find undelivered events after every server is lost, with no push to prompt it, among millions of idle
repositories. Three ways were weighed, and only the last built:

- **A marker while there is work.** It must be written before the push is acknowledged, or a crash loses it. That adds a
  write to every push, and its deletion races with the next one.
- **Leaving it to the sweep** costs nothing, and takes up to a week.
- **A marker for each hook,** written once, before the hook is logged. A server lists them when it starts and when the
  members change, and reads the logs that rank it first.

The price is that recovery reads every repository that has a hook, shared among the servers, and that each server lists
all the markers. With a hook on each of millions of repositories that would be slow; it has not been measured.

A committer has no state, and must know whether to wake a sender. The index therefore has one flag, which any hook or
expiry rule sets for good. Other repositories pay for one test of it.

At least once conflicts with retention: a receiver that is down for a day would miss events, and one that is gone for ever
would keep all garbage. Undelivered events are kept for a week more, and then the receiver is told of the gap.
