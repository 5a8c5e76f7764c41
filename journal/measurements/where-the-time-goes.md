# Where the time goes at full size

Topic: storage and the cluster.

2027-01-10. [The first run of format 9](full-size-of-format-9.md) had a loop of 247 ms at the median and 1,302 at p99, and could not say where that time went.

## The question

On 400 servers with 30 GB, 2 million refs and 3 million idle repositories, which phases hold a loop, and is it computing, sending or waiting in them? Do the changes for cold servers, and for servers with no peers, hold on real links?
One machine cannot answer that. Its memory holds neither 400 servers nor their caches, and the simulated fleet passed both cases that the real one failed.
The data is loaded on the stores and six servers. The other machines are held only while a run lasts.

A second question needs links of its own too: do 20,000 pushes a second, and three times the peak, still leave outcomes unknown on separate machines?
