# The loop near its floor

Topic: the log.

## The problem

With [one way to commit](one-way-to-commit.md), the loop took 132 ms at the median, where four reads, one write and half a swap's wait come to 85.
A trace of every wait showed that each read took 13.7 ms and not 10, that swaps began 44 ms apart and not 30, and that the receiver's own read added 5.6 ms to the mean.

## The choice

- A receiver times its own read to end with the swap.
- A call to the root of a small fleet waits 1 ms for its turn, and not 3.
- A push names the tag of its pack's write, and a busy committer waits for the read-back of a file.
- A busy committer does not wait to let a record go while eight entries wait.
- A receiver warns a quiet log's committer as the POST arrives, so that it makes its reads meanwhile.
