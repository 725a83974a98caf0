// Package sickdisk makes one folder of one process slow, full, read-only, dead or hung, without privileges.
//
// Linux hands it the calls that the process makes on files (seccomp_unotify), and it lets each
// go on, go on late, or fail. The bytes in the folder stay as they are.
package sickdisk
