// Runs one of clone, fetch and push with isomorphic-git, in the present folder. A depth of 0 is none.
const fs = require("fs");
const git = require("isomorphic-git");
const http = require("isomorphic-git/http/node");

const [verb, url, depth] = process.argv.slice(2);
git[verb]({ fs, http, url, dir: process.cwd(), depth: Number(depth) || undefined });
