# An independent check of forks, and of what holds a file against a sweep

2027-01-05.
