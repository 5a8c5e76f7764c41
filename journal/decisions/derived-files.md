# Derived files go through the log

Topic: refs and objects.

2027-01-05. This decision stands.

## The problem

Each server worked out for itself what makes a clone cheap, and forgot it when it restarted. A first full clone cost
[4 to 26 times stock Git's CPU](../measurements/reads-before.md), and 400 servers paid 400 times. The primary should do that work once. But
what it publishes must survive the sweep, rivals, repacks and forks, and its loss must never look like a loss of data.

## What was chosen

One entry, `Derive`, drops some files of one kind and adds one. The state lists the files.

- **The sweep.** The new file's key must be of the current generation, as for a pack. If a generation closes first, only
  the upload is repeated. There are no intents: generations close a minute apart at the least, and the files are small beside the packs.
- **Rivals.** The entry names the files of its kind that the work began with, so only the first of two applies.
- **Repacks.** A file that refers to rows says how many of the first packs it refers to. The repack that changes any of those
  drops it, in the same entry. So no reader has to ask whether a file is still true.
- **Forks and undeletes** begin with their parent's files, and hold them. A fork does not check that the hold came in time,
  since nothing needs the file. It sees nothing that the parent derives later.
- **A restore** only appends packs, so the files stay true.
- **Reading.** A replica downloads a file when a request first wants it. A missing or damaged file, or a full disk, is remembered for ten seconds, and is never judged a loss.
- **When.** After each round of upkeep, and once more, less lazily, when the rounds stop. A large push now starts a round, so an import does.

## What else was considered

| option | why not |
|---|---|
| Put the data inside each pack, after its index. | It would be made at every push and fold, and a snapshot pack belongs to no one pack. |
| Keys outside the log, named by the pack that they describe. | The sweep would need a second rule, the bytes would have no hash, and each server would ask for files that do not exist. |
| Forks derive their own. | A fork copies nothing today. A thousand forks would store a thousand snapshot packs. |

## What we got wrong

- The sweep of idle repositories counts keys to see whether there is garbage. It did not count these, so it would have
  collected every large repository each week. A test now covers that.
- We thought that the work when the rounds stop was enough. The benchmark restarted a server just before it, and nothing
  ever made up for that: first clones stayed at 3.7 times stock's CPU. Now a long read that finds 2 MiB of packs uncovered, or a file
  missing, starts the work again on the first-ranked server, at most every ten minutes.

`kedge repo gc` drops a file whose bytes do not match their hash, and `kedge verify` also checks what each says. The simulation
publishes files from stale states during its storm, and checks after every swap that each is stored and describes the present packs.

## What an independent check found

It read the code to break it, and added the drill [`derived-files`](../../lab/torture.md#the-drills), because the fault check had never
reached a snapshot pack. It found no wrong object in any answer. Each of these has a test that failed:

- **A repository with two versions of a tree of over 16 MiB could not be cloned.** The bound that sends a recursive comparison to the
  slower way also stopped the slower way. It now belongs to the recursion alone.
- **Small commits could make upkeep read without end.** 2,000 commits that took turns between two trees of 1 MiB had them read 4,000
  times for the graph, again for the filters, and again for each clone. A server has two places for heavy work, so two such pushes
  would stop all its merges. The bounds counted changes, and these commits have two each. A limit for each commit would refuse real large trees,
  and a limit on time would give files that `kedge verify` cannot make again. So each tree that is read earns 32 readings, and commits
  beyond that allowance are recorded as not listed.
- **A full disk put derived files in memory,** in the reserve that is meant for packs, and every waiting request downloaded its own copy.
- **A request kept its processor** while a derived file was downloaded.
- **A moment's failure of storage was remembered for ten seconds,** in which `gc` and `verify` failed too.
- **A file that the bucket had damaged stayed until someone ran `gc`.** The work that a failed read starts only looked for missing files.
- **A cold clone of a repository of a few large files started all the quiet work,** though it is too small for a graph. That now costs one read of the index.

Left as it is: a default branch of over a million objects is walked after each round, only to find again that it gets no snapshot pack.
And one that is moved to and fro between unrelated trees has its snapshot pack made again after each round.

## Afterwards: a fork could inherit a file that had been swept

The thorough simulation failed with seed 67109964. A fork took its holds and then checked that its parent still used the packs, but not the derived files. One had been replaced and
swept in between, so `verify` called the fork damaged. No answer was wrong. The check now covers them, and a fork goes without a kind of which any file is out of use.
