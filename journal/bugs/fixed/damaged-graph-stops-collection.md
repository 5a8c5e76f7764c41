# A graph that was damaged in the bucket stopped every collection

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [The design of marking](../../decisions/marking-by-graphs.md), which left it so.
- **Showed:** One wrong bit in a pack's commit graph failed each `gc` before its sweep, until the pack was repaired.
- **Cause:** Marking read trees only for a pack that had no graph.
- **Fix:** A step of a repack that meets such damage begins again, and reads that pack as one with no graph. A `gc` then sweeps, and reports the damage if a later step meets it.
  That helps only where the damaged block has nothing but the graph. Damage to rows or entries needs `kedge repair`, as before.
- **Test:** `TestCollectionGoesRoundAGraphThatIsDamagedInTheBucket` in `maintain`.
- **Cost:** None.
