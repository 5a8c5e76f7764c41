# Trying to break undeletes, the LFS catalog, claims on names and skipped positions

2027-01-08. An independent check, by a model that wrote none of this code. It read each change, and ran its suspicions on two real servers.

## What broke

- [Pushes were refused after a skip](../bugs/fixed/skip-counts-as-a-backlog.md).
- [An import could stay below its old log's positions](../bugs/fixed/import-stays-below-old-positions.md), or fail.
- [An undelete that mended the case of a name dropped its history](../bugs/fixed/undelete-into-a-begun-log.md).
