# An overload cuts off pushes that are already logged

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Three servers of 512 MiB were sent more pushes of 200 refs than they could apply. Hardly any was refused. Hundreds had their connections broken, and many of those applied.
- **Cause:** Credits count entries and packs, but not updates of refs, so a replica falls behind and fills the heap. The heap's watch then cuts off requests, and does not spare those that await a verdict.
- **Left:** Not reached. To spare them is not enough, since the heap would go on growing. Credits must refuse first.
- **Test:** `TestFullHeapCutsOffNoPushThatAwaitsItsVerdict` in `flow` is expected to fail. It shows the cut, and not the credits.
