# Thousands of pushes a second, on separate machines

Topic: the log.

2027-01-08.

## The question

One machine of 32 cores runs out of processors at 7,000 to 11,000 pushes a second, since it has the generator and the store too. With enough of them,
does one repository take 20,000 small pushes a second, or 15,200 of 12 KB? If not, which serial stage stops it: the committer, a follower, the primary, or a link?
