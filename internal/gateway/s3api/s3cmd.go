package s3api

import (
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Other tools compare times where there is no MD5. s3cmd takes equal sizes for equal contents, so it always gets one.

const (
	s3cmdField = userPrefix + "s3cmd-attrs"
	// unknownMD5 is followed by random letters. It equals no file's, so s3cmd copies the file.
	unknownMD5 = "md5:unknown"
	// maxSummedBytes keeps an answer to s3cmd within seconds, and maxSummedInDoubt one to any other client within milliseconds.
	maxSummedBytes, maxSummedInDoubt = 1 << 30, 256 << 10
)

const rcloneMD5Field = userPrefix + "md5chksum"

// md5Fields is how a file's MD5 is shown as metadata.
func md5Fields(sum []byte) []*entry.Field {
	return []*entry.Field{
		{Name: rcloneMD5Field, Value: base64.StdEncoding.EncodeToString(sum)},
		{Name: s3cmdField, Value: fmt.Sprintf("md5:%x", sum)},
	}
}

// withoutShownMD5 drops the md5Fields that a client has merely sent back, perhaps with other bytes. No tool makes that pair.
// It leaves unknownMD5 in their place, as s3cmd counts on them for a copy in parts.
func withoutShownMD5(fields []*entry.Field) []*entry.Field {
	sum, _ := base64.StdEncoding.DecodeString((&entry.Attributes{Fields: fields}).Field(rcloneMD5Field)) // Then nothing matches.
	shown := md5Fields(sum)
	rest := slices.DeleteFunc(slices.Clone(fields), func(field *entry.Field) bool { return slices.ContainsFunc(shown, field.EqualVT) })
	if len(rest)+len(shown) == len(fields) {
		at, _ := slices.BinarySearchFunc(rest, s3cmdField, func(field *entry.Field, name string) int { return strings.Compare(field.Name, name) })
		return slices.Insert(rest, at, &entry.Field{Name: s3cmdField, Value: unknownMD5})
	}
	return fields
}

// isUnknownMD5 also knows the one that s3cmd was shown, and has sent back.
func isUnknownMD5(field *entry.Field) bool {
	return field.Name == s3cmdField && strings.HasPrefix(field.Value, unknownMD5)
}

// lacksMD5 is false for other tools' uploads in parts, which have none in S3 either.
func lacksMD5(a *entry.Attributes) bool {
	if slices.ContainsFunc(a.GetFields(), isUnknownMD5) {
		return len(a.GetMd5()) == 0 && (a.GetTag() == "" || strings.Contains(a.GetTag(), "-"))
	}
	return len(a.GetMd5()) == 0 && a.GetTag() == "" && a.Field(s3cmdField) == ""
}

// summedBytes returns how long a file may be that is read for this request. s3cmd does not name itself, but no SDK spells
// a HEAD as it does. A mistake here costs only time, since a file that is not read is shown as unlike any other.
func (x *exchange) summedBytes() int64 {
	if x.has("Content-Length") && strings.Contains(x.header("Authorization"), ",SignedHeaders=") {
		return maxSummedBytes
	}
	return maxSummedInDoubt
}

// showMD5ToS3cmd is for a file that has none. s3cmd sends no User-Agent, and signs its requests in their headers.
func (x *exchange) showMD5ToS3cmd(info *catalog.Info) {
	if x.r.Method != http.MethodHead || x.has("User-Agent") || !x.has("Authorization") || x.caller.IsPublic() || !lacksMD5(info.Attributes) {
		return
	}
	shown := []*entry.Field{{Name: s3cmdField, Value: unknownMD5 + rand.Text()}}
	if sum := x.md5Of(info); sum != nil {
		shown = md5Fields(sum)
	}
	for _, field := range shown {
		x.w.Header()[field.Name] = []string{field.Value}
	}
}

// md5Of returns nil if the version is too long, or cannot be read.
func (x *exchange) md5Of(info *catalog.Info) []byte {
	if info.Size > x.summedBytes() {
		return nil
	}
	reader, err := x.Files.Open(x.ctx, x.name(), files.Range{To: info.Size})
	if err != nil {
		return nil
	}
	defer reader.Close()
	if reader.Info.File != info.File || reader.Info.RewriteVersion != info.RewriteVersion {
		return nil
	}
	sum := md5.New()
	if _, err := reader.WriteTo(x.Files.Computing(x.ctx, sum)); err != nil {
		return nil
	}
	return sum.Sum(nil)
}
