package s3api

import (
	"crypto/md5"
	"crypto/rand"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Other tools compare times where there is no MD5. s3cmd takes equal sizes for equal contents, so it always gets one.

const (
	s3cmdField = userPrefix + "s3cmd-attrs"
	// unknownMD5 is followed by random letters. It equals no file's, so s3cmd copies the file.
	unknownMD5 = "md5:unknown"
	// maxSummedBytes keeps an answer within seconds.
	maxSummedBytes = 1 << 30
)

// showMD5ToS3cmd reads a file that has none. s3cmd is the one tool that sends no User-Agent.
func (x *exchange) showMD5ToS3cmd(info *catalog.Info) {
	if a := info.Attributes; x.has("User-Agent") || x.caller.IsPublic() || a.GetTag() != "" || len(a.GetMd5()) > 0 || a.Field(s3cmdField) != "" {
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
	if info.Size > maxSummedBytes {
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
	if _, err := reader.WriteTo(sum); err != nil {
		return nil
	}
	return sum.Sum(nil)
}
