"""Runs one of clone, fetch and push with dulwich, in the present folder."""
import sys

from dulwich import porcelain

verb, url = sys.argv[1:]
if verb == "clone":
    porcelain.clone(url, ".")
elif verb == "fetch":
    porcelain.fetch(".", url)
else:
    porcelain.push(".", url, "refs/heads/main")
