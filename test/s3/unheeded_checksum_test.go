package s3

import "testing"

func TestAChecksumThatNothingWouldHeedIsRefused(t *testing.T) {
	b := newBucket(t)
	b.put("from", []byte("source"))
	b.put("to", []byte("kept"))
	const algorithm = "X-Amz-Checksum-Algorithm: SHA256"
	wantIn(t, b.sendByHand("POST", "to?uploads", "", "X-Amz-Checksum-Crc32: AAAAAA=="), "NotImplemented")
	part := "to?partNumber=1&uploadId=" + *b.begin("to", "", "")
	wantIn(t, b.sendByHand("PUT", part, "", "X-Amz-Copy-Source: "+*b.name+"/from", algorithm), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", "to?renameObject", "", "X-Amz-Rename-Source: from", algorithm), "NotImplemented")
	b.want("to", []byte("kept"))
}

// AWS's C library passes the headers of a large copy on to each of its parts.
func TestACopiedPartMayNameTheChecksumOfItsUpload(t *testing.T) {
	b := newBucket(t)
	b.put("from", []byte("source"))
	part, source := "to?partNumber=1&uploadId="+*b.begin("to", "SHA256", ""), "X-Amz-Copy-Source: "+*b.name+"/from"
	wantIn(t, b.sendByHand("PUT", part, "", source, "X-Amz-Checksum-Algorithm: SHA256"), "</ChecksumSHA256>")
	wantIn(t, b.sendByHand("PUT", part, "", source, "X-Amz-Checksum-Algorithm: CRC32"), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", part, "", source, "X-Amz-Checksum-Algorithm: BOGUS"), "<Error>")
}
