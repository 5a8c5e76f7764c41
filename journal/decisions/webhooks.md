# Webhooks: a cursor in the log, and a marker for each hook

Topic: around Git.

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

## Under load

One hook and one event stream followed a repository on four servers of `kedge dev`, during
`kedge-lab bench --cluster FILE --pushes 250 --reads 50 --branches 5000 --duration 18s`, and the sender was killed half
way. Both got exactly the feed's 4,868 events, in order. The hook got 12 of them twice. From an event's own time to its
delivery took 0.12 s at the median and 0.21 s at worst.

A quiet repository has no feed between servers, so those who wait on it share a periodic read. With 200 long polls on one
server, that server made 12 storage requests in 5 s. In eight trials, a poll heard of a commit through another server
within 0.9 s.
