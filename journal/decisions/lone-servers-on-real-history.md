# A server with no peers reads whole stripes, and the snapshot pack first

Topic: storage and the cluster.

2027-01-10. [On the real cluster,](../measurements/full-size-of-format-9.md#faults) 300 servers with empty disks and no peers failed 60% of pushes.
A cold push read about 20 blocks of old packs, and the store counts requests. So such a server now reads 4 MiB at a time, and takes the present version of a file from the snapshot pack at once.
