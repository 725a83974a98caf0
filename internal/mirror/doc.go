// Package mirror makes a prefix of a bucket like a local folder, or the other way round. It first
// makes a [Plan], which changes nothing, and then previews that or carries it out.
//
// # How it knows what has changed
//
// Each run notes in ~/.cache/quarry (or $XDG_CACHE_HOME) which versions it has found equal, with a checksum. A local
// version includes the inode and its time of change, so a change that keeps size and time is seen too. To tell an
// append from a rewrite, it reads a changed local file's earlier bytes again, and 4 KiB from the cluster. An upload
// reads a file twice if it has changed in the last hour. A write through mmap moves a file's times only if its page
// was clean, so each file is synced before it is read. On tmpfs that does not help, and every run reads every local
// file.
package mirror
