"""Runs one of clone, fetch and push with libgit2, in the present folder. A depth of 0 is none."""
import sys

import pygit2


class Strict(pygit2.RemoteCallbacks):
    def push_update_reference(self, name, refusal):
        if refusal:
            raise RuntimeError(refusal)


verb, url, depth = sys.argv[1:]
limit = {"depth": int(depth)} if depth != "0" else {}  # Old versions take no depth.
if verb == "clone":
    pygit2.clone_repository(url, ".", **limit)
elif verb == "fetch":
    pygit2.Repository(".").remotes["origin"].fetch(**limit)
else:
    pygit2.Repository(".").remotes["origin"].push(["refs/heads/main"], Strict())
