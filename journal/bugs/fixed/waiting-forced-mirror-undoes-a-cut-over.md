# A forced mirror that waited out an outage undid a cut-over

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `waiting-forced-mirror-undoes-a-cut-over.sh`.
- **Showed:** `kedge mirror --force --follow` began while its source was down. The operator ended the mirror, and pushes came to Kedge. When the source returned, the command took the refs over again, rewound `main` and deleted a new branch.
- **Cause:** `--force` counts only for the repository as the command first found it. But a follower waits out an outage by beginning again, and each beginning found the repository anew.
- **Fix:** All the runs of one command share that first look. Asking the source for a suspension, which can also wait, now comes after the look too.
- **Test:** `TestForceLapsesWhileAFollowerWaitsOutAnOutage` and `TestForceLapsesWhileItWaitsBehindACutOver` in `admin`.
