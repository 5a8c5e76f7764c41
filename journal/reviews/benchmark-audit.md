# What the benchmark let pass, and how it now measures flow control

2027-01-05. This stands. Figures from before it are kinder to long listings, and had no checkouts.

## The problem

An independent check put lying servers in front of the benchmark. One that hid every tag and every other branch passed,
and looked 2.5 times faster. One that ignored `include-tag` passed. A run in which every clone was refused printed a
normal loop p99, with the failures at the foot of the report. And real Git spends 3 to 5 µs on each listed ref where the
generator spent none, so compressing a listing won the benchmark and did nothing for Git.

## Choices

- **Listings are compared on a sample of 2%.** A plain listing has 100,000 to 2 million lines, so comparing all would cost more
  than serving them. A sampled listing is only copied while the clock runs, or the sample would itself set the p99.
- **Every name is compared, but only 10,000 of the old refs' values.** Each old ref has a commit of its own, which must be made
  to know its id: by the sample's cost, over a minute on 32 cores for all 2 million, in every run. The names and the sample take 3 s.
  A digest of the first listing would be cheaper still, but would believe a server that always lies.
- **A live branch is compared if it was idle, at one commit, before and after the listing.** That needs no record of pushes,
  because a branch never returns to a commit.
- **Tags get a request of their own at the end.** Views hide tags and agents' commits have none, so under the usual load no answer
  has to include one.
- **Git's time for each ref is a wait.** Spending it would take over 150 cores at the reference rate with plain URLs. It also applies to
  a push's listing: the 8,192 refs that Kedge lists without a view add 33 ms to a loop, as they do for Git.
- **A huge clone goes to a mapped file.** Checking it as a stream would need a second pack reader. The mapping needs only disk.
  This has been tested with small packs and at the boundary of 8 GiB, and not yet with 30 GB.
- **A generated history is kept with its index,** under a name that includes the tip of a tiny sample history, so a changed
  generator does not find it. With 100,000 files and 20,000 commits it takes 520 MB, and opens in about a second.
- **The store keeps its slowest write of each second,** less the upload. By whole time, large packs would always come first.
- **Slow clones, a full link and overload are events with phases,** and share one table. Overload takes several multiples in
  one run, because goodput is judged against its peak, and a jump to three times the limit never shows the peak.
- **The sample of real `git` now uses the driver of `--clients git`.** Its times have gained one `git` process each.

## A wrong guess

Memory for each slow clone was first divided by the clones that were started. Build 8fbd709 serves 256 at once and refuses
the rest, so with 1,000 it showed 173 KiB each and seemed to meet the target of 256. With 200, all served, it showed 711 KiB.
The divisor is now the clones that are still being read.
