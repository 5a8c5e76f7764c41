# The tail at full size

Topic: storage and the cluster.

2027-01-10. [The last run](where-the-time-goes.md) had a loop of 213 ms at the median and 731 at p99, and a rolling restart took that to 25 s.

## The question

On 400 servers with 30 GB, 2 million refs and 3 million idle repositories, what does each of the changes for the tail gain by itself, beside 81d06a91 on the same machines? What holds requests during a rolling restart?
One machine cannot answer that: it holds neither 400 servers nor their caches, it has no links to fill, and the restart's 25 s did not show on 24 processes or 400 simulated servers.
The data is loaded on the stores and six servers. The other machines are held only while runs last.

While they are held: what fails at three times the peak, on a store of which part is full, with 300 servers that reach no peer, and with checkouts beside 6,000 pushes a second?
