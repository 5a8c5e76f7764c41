# A second `--finish` reported success for refs that were never copied

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of checks, shared hooks and mirrors](../../reviews/checks-hooks-and-mirrors.md). It was never released.
- **Showed:** After `--only PATTERN --finish`, a `--finish` of all refs exited with 0 and copied nothing.
- **Cause:** A repeat was recognised by its URL alone. A run over many repositories also ignored the refusal of each finished one.
- **Fix:** The patterns must match too, and with `--finish` that refusal is a failure.
- **Test:** `TestFinishingSomeRefsIsNotFinishingAll` in `admin`.
- **Cost:** None.
