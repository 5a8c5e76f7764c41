# A small request that proves costly changes lanes

Topic: refs and objects (replaced).

2027-01-04. Replaced by [flow control](flow-control.md): the move between lanes caused most slow loops on real histories.

## The problem

A request's lane was chosen from the request alone, and 1,024 light ones may begin each second. An independent check
pushed one folder of 32 MB, and asked for it 1,000 times at once, through the API and then through Git. Each request
inflated its own copy. The server, on four cores, passed 3 GB within seconds and was killed. In another run, 1,500
pushes of 177 KB that each expand to 3 GiB took another tenant's fetch to 0.8, 3.3 and then 4.7 s.

## Options

- **Reserve memory before each large object.** Not built. A request does not know how many it will hold, and requests
  that each hold some and ask for more can deadlock.
- **Count what a request expands, and move it to the lane of clones past 4 MiB** (chosen). All stored objects are
  expanded in one function, so this covers Git, the API and the console. The move gives up one place before it waits for
  the other, and reserves nothing. A push's bytes count for an eighth, since their heap is bounded already.

## Evidence

The same readers now peak at 227 MiB and 379 MiB, and the other tenant's fetch takes under 0.1 s. Beside the same pushes
it takes 1.2, 0.9 and then 0.5 s. Those pushes still hold 1 MiB each, which only their number bounds.

An LFS batch had the same fault with the bucket: each of its 1,000 objects is a lookup. With 1,000 batches from one reader,
another tenant's push failed after 21 s. Batches now have a lane of 32 places, and beside 3,000 of them that tenant's push
and fetch take 0.4 to 1.1 s.
