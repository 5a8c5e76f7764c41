# In a folder, readers sync too

Topic: storage and the cluster.

2027-01-05. This stands.

A folder must do what the promises ask of a store. Writing to a temporary file, syncing it and renaming it is the easy part. But **a rename shows before it is durable.** If another
process reads the new index then, and answers a client, a loss of power takes back what that client saw.

1. **Hold a lock until the folder is synced,** and have readers share it. A writer that is killed between the rename and the sync drops its lock, so it also needs a mark that says so. A
   listing would need every lock.
2. **Whoever reads a file syncs the folders above it.** Chosen, without building the first. It needs no lock and no mark. A read that finds the index unchanged, which is most reads, syncs nothing.

A swap compares hashes of the content, under a lock that [can be taken from a paused holder](../bugs/fixed/paused-writer-holds-folder-lock.md). Times and inode numbers are cheaper, but both can repeat. The folder's layout is the bucket's, with capitals and odd
characters escaped, since some file systems ignore case.

On a virtual machine, four `git` clients pushed for 75 s while the server's machine lost power ten times, and with it all that was not synced. All 2,094 acknowledged pushes, to 79 repositories, were
there afterwards, and every clone passed `git fsck`. That was one run with one server, so it does not test the readers' syncs. A write took 1.7 ms there, and one key took 608 swaps a second.
