"""Runs one of clone, fetch and push with libgit2, in the present folder."""
import sys

import pygit2


class Strict(pygit2.RemoteCallbacks):
    def push_update_reference(self, name, refusal):
        if refusal:
            raise RuntimeError(refusal)


verb, url = sys.argv[1:]
if verb == "clone":
    pygit2.clone_repository(url, ".")
elif verb == "fetch":
    pygit2.Repository(".").remotes["origin"].fetch()
else:
    pygit2.Repository(".").remotes["origin"].push(["refs/heads/main"], Strict())
