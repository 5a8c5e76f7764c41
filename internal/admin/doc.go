// Package admin is the work behind the administrative commands.
//
// All of it is a client of a server's HTTP routes, and has no other way to a
// repository. A command that is given the bucket in place of a server runs a
// private server inside its own process. So each command has one
// implementation, and none can break a rule that the servers keep.
//
// Import and export run stock Git on the side that is not Kedge's.
package admin
