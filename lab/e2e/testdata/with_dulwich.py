"""Runs one of clone, fetch and push with dulwich, in the present folder. A depth of 0 is none."""
import sys

from dulwich import porcelain

verb, url, depth = sys.argv[1], sys.argv[2], int(sys.argv[3]) or None
if verb == "clone":
    porcelain.clone(url, ".", depth=depth)
elif verb == "fetch":
    porcelain.fetch(".", url, depth=depth)
else:
    porcelain.push(".", url, "refs/heads/main")
