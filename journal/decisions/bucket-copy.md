# A copy of the bucket is a sound bucket after every write

Topic: storage and the cluster.

2027-01-08. This stands.

## The problem

The only backup was an export of each repository. That has no forks, history, webhooks or revocations, and a pass over 3 million would take weeks.
A store's replication copies keys in any order, so an index can arrive without its files.

## What we chose, and what we did not

Only the first option of each row was built. The others are reasoned.

| question | chosen | not chosen |
|---|---|---|
| Which files? | Those that a replica's state names, by the function that the sweep uses. Each is checked against its hash. | All that a listing shows. The busy monorepo gains 2.6 million keys a day, and a listing cannot tell a sweep from a loss. |
| What if the source sweeps meanwhile? | Take a later position. Files that are copied still count, so each try has less to do. | A mark in the source. That needs permission to write there, and renewal. |
| What has changed? | A set of hashes of each key with its version in both buckets: 9 bytes a repository. Losing it only costs work. | Times of modification, which rest on a clock. Equal ETags, which two stores need not have. |
| Pins? | Written from what each fork in the copy uses. | Copied. A pin shrinks as its forks move on, so it can be too new for a fork that was copied earlier. |
| Positions from beyond the copy? | Each copied index carries a skip of 2⁴⁰ or more. For a name with no index, servers see an empty log that has skipped. | A step at recovery, which is 3 million swaps during the outage. A skip at each log's first write, where racing pushes lose their verdicts. |
| Servers on the copy? | The first claims its marker. The copier swaps only versions that it read before it last read the marker. | A check at the start of a pass, which a pause defeats. |
| Deleting? | A key that two listings, `--keep` apart, both miss in the source, unless its repository or a fork needs it in the copy. | Following the source, which would copy the loss of a file too. |

## What we measured

Each figure is one run, with the servers, the stores, the load and the copier all on four cores of a busy machine. Both stores were the stand-in, at 30 ms a write and 10 a read.

| | measured | target |
|---|---|---|
| a first pass over 20,993 small repositories, 992 of them forks, from `kedge-lab many` | 2,330 a second, with 3.6 requests each | 1,000 |
| a pass over 3 million unchanged indexes, as one listing | 137 to 143 s, in three | |
| the same, in spans of 10,000 keys, 32 at a time | 25 s, in 290 MB | 600 s |
| the greatest age with `--follow 10s`, under 250 pushes a second to 2 million refs, beside those small ones | 17.6 s | 60 s |

The 3 million indexes were written straight into both stores, with the copier's memo. The busy repository reached 1 GB; one of 30 GB was not tried.

We followed the guide with versitygw as the second store, under the fault check's load, a retention of 10 s and constant collections. The copier was killed seven times, and every repository verified after each.
Then the first store was destroyed. All 203 living repositories verified on the copy, 7,649 further operations had no violation, and all verified again after a sweep.

## What went wrong

- Pruning deleted a webhook's marker that the source had only lost. Markers now count as their repository's.
- The spans gained nothing at first: where to cut was saved only along with a change. And a span that gained a key shed a tiny one at each pass. Cuts are now worked out anew from the pages.
- We removed twelve rules in turn, and the tests missed four: an undelete's past, a deleted fork's tables, format 4's holds and the keys that list a fork. Another repository's copy had supplied each.
  `TestEachRepositoryIsWholeByItself` now copies one at a time.
- A server on the copy logged that an index had been put back. We suspected the empty log that stands for a missing index. But versitygw 1.8.0 gave 107 of 34,756 racing reads an ETag that was not their bytes'.
  In a second run all 111 such ETags were older, so a swap on one fails, and nothing is lost. That gives this very message, though we did not catch the read itself.
