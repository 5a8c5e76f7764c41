# A push is shown the commit that its writer cloned

Topic: refs and objects.

2027-01-05. This decision stands. It adds to [what a push is shown](push-listing.md). The options were weighed by argument; only the one chosen was built.

## The problem

A depth-1 clone has one commit. Unless a push's listing has exactly that commit, Git uploads the whole tree. The listing had the default branch's
last 512 values, which is eight minutes at one move a second, and five seconds at a hundred.

| option | why not |
|---|---|
| List more values | An hour at a hundred a second is 18 MB for every push. |
| List the values from when the token was minted | A minute of doubt is 300 KB, and a view has no such time. |
| Read the push's `shallow` lines | They arrive with the pack, after Git has chosen what to send. |
| Add an old, listed commit to each clone | The push would carry all changes since that one, and the clone would hold what it did not ask for. |
| `push.negotiate` | It works, but only the client can set it. |
| **Log the commit when it is cloned** | Chosen. It costs the same however fast the branch moves, and works for any branch. |

## What was built

A writer's shallow fetch logs the commits that it wants, its *bases*, beside sending the pack. Repositories under 64 KiB log nothing.

A base is filed under three hashes, of the token's holder, the view and the token's id. A push is shown the widest of those groups that has at most 8 bases. So a renewed
token finds its holder's, agents that share a token find their view's, and agents that share a subject find their token's. With all three shared, only the last 8 clones are known.

Bases do not keep objects from collection. Each is looked up before it is listed, since a push that counted on a collected commit would be refused for ever.

## What it costs, and what it does not do

- One log entry for each new base. The fetch ends when both the pack and the entry are done, so a writer's very small clone can take a commit's time longer.
- At most 65,536 bases, about 4 MB in each checkpoint when full. At two new agents a second that is nine hours.
- A clone with a read-only token logs nothing, so an agent that pushes with another token is not helped.
- A full clone, and its later fetches, still rely on the default branch's thinned values. Its push uploads up to a sixteenth as many commits as the branch has moved since.

## Measured

| after the default branch has moved | before | now |
|---|---|---|
| 700 times, a tree of 2 MiB (`TestUploadsAfterMainMoved`) | 2,098,411 bytes | 498 bytes |
| 700 times, curl's history under load (`kedge-lab bench --active --late-moves 700`), 10 pushes | not run | under 1 KiB at the median, 3 KiB at most |

## With a fast default branch

Real Git against two servers that collected every minute, while the default branch moved 72,000 times in 15 minutes. We asked for 110 a second, and a busy machine gave 77.
Nothing here depends on the pace or on the clock.

| the agent cloned at depth 1 | its first push |
|---|---|
| through its own view, with a shared token | 270 bytes |
| with its own token and the active view | 267 bytes |
| through its own view, and ran `git pull` a third of the way through | **753 objects, 63 KiB** |

The last is what agents really do, and we had left it out. The pulled commit was not a base, so Git sent again all that lay between it and the nearest listed value,
which grows with the time since the pull. Now a shallow clone's fetch of the default branch is logged too. That costs the fetch a commit's time.
In `TestLateAgentsUploadOnlyTheirChange` such a push fell from 8,938 bytes to under 2,048.
