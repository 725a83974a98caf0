package entry

import (
	"hash/crc32"
	"strconv"
	"strings"
)

// ETag names a file's content. A repack keeps it.
func ETag(file, contentVersion uint64) string {
	return string(append(beginETag(make([]byte, 0, 64), file, contentVersion), '"'))
}

// SizedETag names the content that an append has left. It holds the size, so that this version can still be
// found after further appends, though the shard keeps no history. A checksum keeps a mangled tag from naming a
// version that never was.
func SizedETag(file, contentVersion uint64, size int64) string {
	return string(AppendSizedETag(make([]byte, 0, 64), file, contentVersion, size))
}

// AppendSizedETag is SizedETag without an allocation.
func AppendSizedETag(to []byte, file, contentVersion uint64, size int64) []byte {
	tag := strconv.AppendInt(append(beginETag(to, file, contentVersion), '.'), size, 16)
	return append(strconv.AppendUint(append(tag, '.'), uint64(crc32.ChecksumIEEE(tag[len(to):])), 16), '"')
}

func beginETag(to []byte, file, contentVersion uint64) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(append(to, '"'), file, 16), '-'), contentVersion, 16)
}

// ParseSizedETag returns the content that a tag names, or nil unless SizedETag made it for this file.
func ParseSizedETag(file uint64, tag string) *Content {
	_, rest, _ := strings.Cut(tag, "-")
	versionText, rest, _ := strings.Cut(rest, ".")
	sizeText, _, _ := strings.Cut(rest, ".")
	version, _ := strconv.ParseUint(versionText, 16, 64) // What is malformed fails the comparison.
	size, _ := strconv.ParseUint(sizeText, 16, 63)
	if tag != SizedETag(file, version, int64(size)) {
		return nil
	}
	return &Content{Etag: tag, ContentVersion: version, Size: int64(size)}
}

// IsPlainETag reports whether a tag has the form that ETag or SizedETag gives. Unlike the MD5 that S3
// takes for an ETag, such a tag says nothing about the bytes.
func IsPlainETag(tag string) bool {
	file, rest, _ := strings.Cut(strings.Trim(tag, `"`), "-")
	version, _, _ := strings.Cut(rest, ".")
	_, fileErr := strconv.ParseUint(file, 16, 64)
	_, versionErr := strconv.ParseUint(version, 16, 64)
	return fileErr == nil && versionErr == nil && len(file) <= 16
}
