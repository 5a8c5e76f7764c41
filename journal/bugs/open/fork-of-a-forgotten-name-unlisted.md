# A fork is not listed if an older build has forgotten its parent's old name

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** Random histories on the programs of formats 4 to 6.
- **Shows:** One of those builds renames a repository, and then undeletes it again. Once it has been repacked, `GET ~/forks` lacks the forks that were made under its first name.
- **Cause:** Those builds dropped earlier selves from a lineage. Nothing that is stored still links the two names.
- **Tried:** The owners of its files give the name for as long as it borrows any. A shared first commit cannot tell a fork from a stranger's copy of the same history, so a purge uses that only to report the fork, and never exits 0 while it has the objects.
- **Test:** `TestForkUnderANameThatAnOlderBuildHasForgottenIsListed` in `maintain`, expected to fail.
