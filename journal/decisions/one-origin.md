# One value says when a request began

Topic: around Git.

2027-01-10. This stands. It follows [how a push learns its position](push-position.md).

## The problem

"When did this request begin?" had eight answers. The transports gave theirs through three methods of a caller, `Bind`, `LosePosition` and `LoseLabel`, which set four fields. Git's own type of origin bypassed all three.

## The choice

Each transport makes one `access.Origin`, and gives it to `Caller.Begin`. It has a position, a label and a kind. That deleted the three methods, the four fields and Git's type. No behaviour changed, and no test but in two calls.

The plan had a flag, `Exact`, in place of the kind. That is too little. A position that was *named* refuses any later change. One that was *listed* allows a ref to have come to its old value since. One that was *lost* only bounds the search for a late copy.

## What is left

Five of the eight are still there, and all follow from the origin or the arrival: `door.since`, a push's `Since` and `Arrived`, and the two in the log's format.
The log's cannot go without a new format. The others bind a request when it *arrives*, which takes a read and so cannot be known to a transport. The estimate was 500 lines fewer, and there are 45 more.
