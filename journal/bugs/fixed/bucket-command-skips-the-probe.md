# A command with `--bucket` wrote through a gateway that ignores conditions

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** `kedge repo gc --bucket` through such a gateway overwrote the index, and branches that a server had acknowledged were gone.
- **Cause:** Only servers probed the store.
- **Fix:** A command that may write checks the format and probes first. One that only reads does not, so it still needs no permission to
  write, but it can make no swap without the probe.
- **Test:** `TestCommandsChangeNothingThroughAGatewayThatIgnoresConditions` in `internal/admin`.
- **Cost:** A command that writes with `--bucket` starts at least 0.3 s later, and needs to write under `cluster/probe/`, as a server does.
