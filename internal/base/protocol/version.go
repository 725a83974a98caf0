// Package protocol says which messages this program understands: the version that it
// speaks with other nodes, and a strict check of encoded messages against their schema.
package protocol

// Version numbers all that nodes say to each other and put into a Raft log. Nodes of
// different versions refuse each other's calls.
//
// Raise it with every change to a .proto file, and also when a command is to be applied
// differently although it looks the same. A test notices the first kind of change
// (see "make protocol"); only the author can notice the second.
const Version = 8
