// Package admin implements the administrative commands: import, mirror, replace, export, log,
// restore and settings. Start with [Remote], whose methods they are.
//
// Every command is a client of a server's HTTP routes, and has no other access
// to a repository. A command that is given the bucket in place of a server runs
// a private server inside its own process. So each command has one
// implementation, and none can bypass the rules that servers enforce.
//
// Import, mirror and export run stock Git on the local repository.
package admin
