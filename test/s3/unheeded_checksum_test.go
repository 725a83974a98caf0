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

func TestBothHeadersThatNameAnAlgorithmAreHeeded(t *testing.T) {
	b := newBucket(t)
	b.put("from", []byte("source"))
	source := "X-Amz-Copy-Source: " + *b.name + "/from"
	for _, header := range []string{"X-Amz-Sdk-Checksum-Algorithm: ", "X-Amz-Checksum-Algorithm: "} {
		wantIn(t, b.sendByHand("PUT", "to", "", source, header+"SHA256"), "</ChecksumSHA256>")
		wantIn(t, b.sendByHand("PUT", "from", "", source, header+"SHA1"), "</ChecksumSHA1>")
		wantIn(t, b.sendByHand("PUT", "to", "", source, header+"BOGUS"), "NotImplemented")
		wantIn(t, b.sendByHand("POST", "to?uploads", "", header+"BOGUS"), "NotImplemented")
		wantIn(t, b.sendByHand("PUT", "to?renameObject", "", "X-Amz-Rename-Source: from", header+"SHA256"), "NotImplemented")

		upload := "to?uploadId=" + *b.begin("to", "SHA256", "")
		wantIn(t, b.sendByHand("PUT", upload+"&partNumber=1", "", source, header+"CRC32"), "NotImplemented")
		wantIn(t, b.sendByHand("PUT", upload+"&partNumber=1", "", source, header+"SHA256"), "</ChecksumSHA256>")
		parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + *must(b.head("from"))(t).ETag + "</ETag></Part></CompleteMultipartUpload>"
		wantIn(t, b.sendByHand("POST", upload, parts, header+"CRC32"), "InvalidRequest")
		wantIn(t, b.sendByHand("POST", upload, parts, header+"SHA256"), "</ChecksumSHA256>")
	}
	wantIn(t, b.sendByHand("PUT", "to", "", source, "X-Amz-Sdk-Checksum-Algorithm: SHA1", "X-Amz-Checksum-Algorithm: SHA256"), "InvalidRequest")
}

func TestTheChecksumOfAnEmptyBodyIsRefusedWithTheSettingThatAvoidsIt(t *testing.T) {
	b := newBucket(t)
	const ofNothing = "X-Amz-Checksum-Crc32: AAAAAA=="
	b.sendByHand("PUT", "a", "", ofNothing)
	wantIn(t, b.sendByHand("PUT", "a", "hello", ofNothing), "requestChecksumCalculation")
	b.want("a", nil)
}
