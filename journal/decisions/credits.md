# Pushes begin on credit

Topic: the log.

2027-01-10. This stands. It replaces [the window](push-window.md), and the rule by which [a backlog](backlog.md) closed it.

## The problem

The window bounded the pushes in progress by how many had lately ended. That cannot tell a server that is short from a store that is slow, so it had a dozen constants to excuse bursts, waves and outages.

## The rule

[The design](../../docs/design.md#flow-control) has it.

## Patience

While a server refuses pushes, and for 5 s after, it waits twice as long for a ping, or as long as its slowest ping of the last 2 s calls for.
