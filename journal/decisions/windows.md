# A long answer has little on its way

Topic: storage and the cluster.

2027-01-10. Small answers wait behind clones in the queue of a full link. So after its first 4 MiB, an answer has only as much on its way as its client takes in a round trip and a little more.
