# Several commands say nothing of a mistake, or give advice that fails

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A mistyped branch in `landing candidates`, or a tag's short name in `audit --ref`, prints nothing and exits with 0. On a queued branch, `revert` and `import --replace` give advice that fails.
  An incomplete repeat of `owner export` exits with 1, not 3. `serve --full-copies` is taken, and does nothing.
- **Cause:** A filter that matches nothing is no error to the server. The others were not traced.
- **Left:** Not reached.
- **Test:** `TestCommandsSayThatARefIsNotWhatWasTyped` in `lab/e2e` is expected to fail, for the first two. The others have none.
