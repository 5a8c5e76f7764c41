# A replaced pack stays only while all its objects exist

Topic: upkeep (replaced).

2027-01-04. Replaced by [one cache](one-cache.md).

## The problem

A copy keeps the packs that a repack has replaced until their successor arrives, so that no request waits. It did the same
after a collection. An idle copy starts its download only when it is next asked, and answered that request from the old
packs. An independent check had each warm server hand out a secret 45 s after `gc` had collected it.

## Options

- **Ask the successor's index whether an object exists, and take the bytes from the old pack.** Nothing would wait for
  more than an index. But copies download whole packs, so this needs a new way to read them. It was not built.
- **Drop a replaced pack unless all its objects are sure to be in live packs.** The copy already worked that out, to decide
  on which packs a push may depend.

## What was chosen

The second. Busy copies lose little, since the collector stages what it keeps before it drops anything. A copy that was idle
through a collection waits for the new packs at its next request, even if nothing was collected.

The other caches were read for the same fault. The cache of inflated objects is asked only for an object that a lookup in the
packs has found. Remembered commits, chunks and outlines are reached only from wants that were looked up, and the list of
packs is closed. What a push may copy from is now the condemned packs alone, and those are listed.

`TestCollectedObjectIsNotServedFromAReplacedPack` fails without the change, for a copy that was idle, one that saw the
object repacked, and one that saw it condemned.
