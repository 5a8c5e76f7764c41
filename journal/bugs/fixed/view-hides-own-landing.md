# A view hid an agent's own waiting landing

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** With a view, an agent's `git push -o wait` was in neither its list of landings nor its feed.
- **Cause:** Both were filtered by the source ref, which is under `refs/waits/`.
- **Fix:** A holder is shown its own landings under any view.
- **Cost:** None.
- **Test:** `TestAnAgentWithAViewSeesItsOwnLandingAndNoOther` in `api`.
