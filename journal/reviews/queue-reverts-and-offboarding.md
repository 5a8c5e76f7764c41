# An attempt to break the merge queue, reverts, offboarding and traces

2027-01-10. An independent check, on the real programs.
