// Package migrate copies one running cluster into another, through nothing but the public API of the first, so that
// may be of any release. It keeps no state: a second run skips what the first has done, and brings what has changed.
//
// # What it leaves in the target
//
//   - A file that a client wrote, linked or renamed there later than the source's was written is always left, and
//     named.
//   - A copy whose expiry, tags, metadata or tier a client has changed is never replaced. It is named if it falls
//     short of the source's.
//   - The copy of a file that has another name in the source by now is replaced only after that file has been read
//     whole there.
//   - A public prefix that the source lacks gets no private file, and --overwrite closes it.
//   - A block on public access is never lifted, so the run fails if the source has a public prefix.
//   - A private prefix that the source has opened is opened by --overwrite at the end, unless it still has a file
//     that is not the source's. Then the bucket is failed.
//   - A bucket that the source lacks is named with its files. --delete removes the unchanged copies, and the bucket
//     if that empties it.
//
// If the source has no files at all, --delete removes only unchanged copies. The new cluster may first be filled by
// "quarry restore" from the old one's backup. Those files count as copies too. A copy that was made before version 10
// has no note, and may be left as a client's work: delete it, and run the command again.
//
// # Old sources
//
// Each file stays with the bucket that owns it. 01c5657 and earlier releases show that only to a key for one bucket.
// So there the command makes a key with the right read, named "quarry sync --from (temporary)", and revokes it within
// seconds. The next run revokes one that a killed run has left. Nothing else is written to any source.
//
// Those releases do not show times of creation, fractions of seconds, S3's checksums and part boundaries, and whether
// a link from another bucket was made by a rename. As from any cluster before version 10, it counts as one, so that
// bucket's rules can keep the file, but not end it. An expiry counts as the rule's if the rule in force could have
// given it. The file expires when it would have, or later if it is written again or its rule has come to count from
// the last write. An expiry that may slide does slide in the copy, so a write puts it off even where it would not
// have. The command names those files, and "quarry expire" sets it again. Types and metadata are read through the s3
// endpoint of OLD/cluster.json.
package migrate
