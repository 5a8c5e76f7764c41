# Reading a repository that has had a day of pushes

Topic: refs and objects.

## The problem

Whatever a request read in proportion to the retained pushes was too slow after a day of them.
