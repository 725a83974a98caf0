package s3api

import (
	"cmp"
	"encoding/base64"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// maxPage bounds the objects, uploads or parts in one answer.
const maxPage = 1000

// page is what all listings of a bucket have in common.
type page struct {
	Prefix         string
	Delimiter      string `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []struct{ Prefix string }

	limit int
	// files leaves out the groups. last is where the next page begins after, if there is one.
	files []files.Listed
	last  files.Listed
}

// encode lets a key through that XML cannot carry, if the client has asked for that.
func (p *page) encode(key string) string {
	if p.EncodingType == "" {
		return key
	}
	return strings.ReplaceAll(escape(key), "%2F", "/")
}

// foreignToXML reports whether the encoder would put another character in this one's place.
func foreignToXML(c rune) bool {
	return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xFFFE || c == 0xFFFF
}

func (x *exchange) browse(limitParameter, after string, browse func(files.Listing) (listed []files.Listed, last files.Listed, _ error)) (*page, error) {
	limit, err := x.number(limitParameter, maxPage)
	if err != nil {
		return nil, err
	}
	p := &page{EncodingType: x.query.Get("encoding-type"), limit: int(min(limit, maxPage))}
	if p.EncodingType != "" && p.EncodingType != "url" {
		return nil, badArgument("encoding-type", p.EncodingType, "the only encoding-type is url")
	}
	l := files.Listing{Bucket: x.bucket, Prefix: x.query.Get("prefix"), Delimiter: x.query.Get("delimiter"), After: after, Limit: p.limit}
	if p.Prefix, p.Delimiter = p.encode(l.Prefix), p.encode(l.Delimiter); limit == 0 {
		return p, cmp.Or(x.caller.Reach(l.Bucket+"/"+l.Prefix), x.Buckets.FindUnlessCutOff(x.ctx, x.bucket))
	}
	listed, last, err := browse(l)
	err = cmp.Or(err, httpserver.Reserve(x.r, files.ListedBytes(listed)))
	for _, item := range listed {
		err = cmp.Or(err, p.checkCarries(item.Key))
		if item.Info == nil {
			p.CommonPrefixes = append(p.CommonPrefixes, struct{ Prefix string }{p.encode(item.Key)})
		} else {
			p.files = append(p.files, item)
		}
	}
	if p.IsTruncated, p.last = last.Key != "", last; !x.query.Has("list-type") { // A token carries any key.
		err = cmp.Or(err, p.checkCarries(last.Key))
	}
	return p, err
}

func (p *page) checkCarries(key string) error {
	if p.EncodingType == "" && strings.ContainsFunc(key, foreignToXML) {
		return invalidArgument("XML cannot carry the key %q: ask for encoding-type=url", key)
	}
	return nil
}

type listedObject struct {
	Key, LastModified, ETag, StorageClass string
	ChecksumAlgorithm, ChecksumType       string `xml:",omitempty"`
	Size                                  int64
	Owner                                 *owner
}

type objectPage struct {
	*page
	Name     string
	MaxKeys  int
	Contents []listedObject
}

func (x *exchange) listObjects(after string, shown *owner) (objectPage, error) {
	p, err := x.browse("max-keys", after, func(l files.Listing) ([]files.Listed, files.Listed, error) {
		listed, next, err := x.Files.BrowsePage(x.ctx, l)
		return listed, files.Listed{Key: next}, err
	})
	if err != nil {
		return objectPage{}, err
	}
	objects := objectPage{page: p, Name: x.bucket, MaxKeys: p.limit}
	for _, f := range p.files {
		a, checksum := checksumOf(f.Info.Attributes)
		objects.Contents = append(objects.Contents, listedObject{
			p.encode(f.Key), timestamp(f.Info.ChangedAt()), f.Info.ETag(), storageClasses[f.Info.Tier], string(a), checksumType(checksum), f.Size, shown,
		})
	}
	return objects, nil
}

func (x *exchange) listByMarker() error {
	marker := x.query.Get("marker")
	p, err := x.listObjects(marker, theOwner())
	if err != nil {
		return err
	}
	return x.answerDocument("ListBucketResult", struct {
		objectPage
		Marker     string
		NextMarker string `xml:",omitempty"`
	}{p, p.encode(marker), p.encode(p.last.Key)})
}

func (x *exchange) listByToken() error {
	token, startAfter := x.query.Get("continuation-token"), x.query.Get("start-after")
	after, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || x.query.Get("list-type") != "2" {
		return invalidArgument("list-type is 2, and a continuation-token comes from the page before")
	}
	var shown *owner
	if strings.EqualFold(x.query.Get("fetch-owner"), "true") {
		shown = theOwner()
	}
	p, err := x.listObjects(cmp.Or(string(after), startAfter), shown)
	if err != nil {
		return err
	}
	return x.answerDocument("ListBucketResult", struct {
		objectPage
		KeyCount                                             int
		StartAfter, ContinuationToken, NextContinuationToken string `xml:",omitempty"`
	}{p, len(p.Contents) + len(p.CommonPrefixes), p.encode(startAfter), token, base64.RawURLEncoding.EncodeToString([]byte(p.last.Key))})
}

// listVersions shows each object as its only version. Clients empty a bucket by this listing.
func (x *exchange) listVersions() error {
	marker, versionMarker := x.query.Get("key-marker"), x.query.Get("version-id-marker")
	if err := checkVersion(versionMarker); err != nil {
		return err
	}
	p, err := x.listObjects(marker, theOwner())
	if err != nil {
		return err
	}
	type version struct {
		listedObject
		VersionId string
		IsLatest  bool
	}
	result := struct {
		objectPage
		KeyMarker, VersionIdMarker         string
		NextKeyMarker, NextVersionIdMarker string `xml:",omitempty"`
		Version                            []version
	}{objectPage: p, KeyMarker: p.encode(marker), VersionIdMarker: versionMarker}
	for _, object := range p.Contents {
		result.Version = append(result.Version, version{object, onlyVersion, true})
	}
	if result.Contents = nil; p.IsTruncated {
		result.NextKeyMarker, result.NextVersionIdMarker = p.encode(p.last.Key), onlyVersion
	}
	return x.answerDocument("ListVersionsResult", result)
}

func (x *exchange) listUploads() error {
	type upload struct {
		Key, UploadId, Initiated, StorageClass string
		Initiator, Owner                       *owner
	}
	marker, idMarker := x.query.Get("key-marker"), x.query.Get("upload-id-marker")
	p, err := x.browse("max-uploads", marker, func(l files.Listing) (listed []files.Listed, last files.Listed, _ error) {
		listed, more, err := x.Files.BrowseUploads(x.ctx, l, idMarker)
		if more {
			last = listed[len(listed)-1]
		}
		return listed, last, err
	})
	if err != nil {
		return err
	}
	var uploads []upload
	for _, f := range p.files {
		began := timestamp(files.UploadBegan(f.Upload).UnixNano())
		uploads = append(uploads, upload{p.encode(f.Key), f.Upload, began, storageClasses[f.Info.Tier], theOwner(), theOwner()})
	}
	return x.answerDocument("ListMultipartUploadsResult", struct {
		*page
		Bucket, KeyMarker, UploadIdMarker, NextKeyMarker, NextUploadIdMarker string
		MaxUploads                                                           int
		Upload                                                               []upload
	}{p, x.bucket, p.encode(marker), idMarker, p.encode(p.last.Key), p.last.Upload, p.limit, uploads})
}
