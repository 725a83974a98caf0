package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// requestTimeout ends a request to a service that hangs. Several packs may share a link of a few Mbit/s in that time.
	requestTimeout = 10 * time.Minute
	// readAttempts is for answers that break off. The library repeats only requests that get none.
	readAttempts = 3
	// longestPut is well below the 5 GiB that S3 takes in one request. A longer object goes in parts.
	longestPut = 1 << 30
)

// Service says how to reach an S3 service. Nothing is looked up anywhere else, and no other host is asked.
type Service struct {
	Endpoint, Region                   string
	AccessKey, SecretKey, SessionToken string
}

// S3 is a Store under a prefix of a bucket.
type S3 struct {
	client     minio.Core
	longestPut int64
	Bucket     string
	// Prefix is empty, or ends in a slash.
	Prefix string
}

// NewS3 takes BUCKET or BUCKET/PREFIX. It does not contact the service.
func NewS3(service Service, location string) (*S3, error) {
	endpoint, err := url.Parse(service.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q is not of the form https://HOST or http://HOST:PORT", service.Endpoint)
	}
	bucket, prefix, _ := strings.Cut(location, "/")
	if bucket == "" {
		return nil, errors.New("an S3 location is s3://BUCKET/PREFIX")
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(service.AccessKey, service.SecretKey, service.SessionToken), Secure: endpoint.Scheme == "https", Region: service.Region,
		Transport: checkedAnswers{transport, time.Minute},
	})
	return &S3{minio.Core{Client: client}, longestPut, bucket, prefix}, err
}

func (s *S3) String() string { return "s3://" + s.Bucket + "/" + s.Prefix }

// Prepare implements [Store]. The bucket must exist.
func (s *S3) Prepare(context.Context, ...string) error { return nil }

// Put implements [Store].
func (s *S3) Put(ctx context.Context, name string, content []byte) error {
	return s.PutFrom(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// PutFrom implements [Store]. Every service checks an MD5, and those that lock objects demand one.
func (s *S3) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	const bytesPerTimeout = 64 << 20
	ctx, cancel := context.WithTimeout(ctx, requestTimeout*time.Duration(1+content.Size()/bytesPerTimeout))
	defer cancel()
	if content.Size() > s.longestPut { // The library aborts an upload that fails.
		_, err := s.client.Client.PutObject(ctx, s.Bucket, s.Prefix+name, content, content.Size(), minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true})
		return s.explain("write", name, err)
	}
	sum := md5.New()
	if _, err := io.Copy(sum, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	stored, err := s.client.PutObject(ctx, s.Bucket, s.Prefix+name, content, content.Size(),
		base64.StdEncoding.EncodeToString(sum.Sum(nil)), "", minio.PutObjectOptions{DisableContentSha256: true})
	if err == nil && stored.ETag == "" {
		err = errNoETag
	}
	return s.explain("write", name, err)
}

// Get implements [Store].
func (s *S3) Get(ctx context.Context, name string, offset, length int64) (_ []byte, err error) {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, wantsContent{}, true), requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if length != Whole {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	}
	for range readAttempts {
		body, info, header, getErr := s.client.GetObject(ctx, s.Bucket, s.Prefix+name, options)
		if minio.ToErrorResponse(getErr).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		} else if getErr != nil {
			return nil, s.explain("read", name, getErr)
		}
		content := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
		_, err = io.Copy(content, body)
		if _ = body.Close(); err == nil {
			if length != Whole && header.Get("Content-Range") == "" { // A server may ignore a range.
				content.Next(int(offset))
				return bytes.Clone(content.Next(int(length))), nil
			}
			return content.Bytes(), nil
		}
	}
	return nil, s.explain("read", name, err)
}

// List implements [Store].
func (s *S3) List(ctx context.Context, folder string) ([]string, error) {
	sizes, err := s.Sizes(ctx, folder)
	return slices.Collect(maps.Keys(sizes)), err
}

// Sizes implements [Measured].
func (s *S3) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	prefix, sizes := s.Prefix+folder+"/", map[string]int64{}
	for object := range s.client.ListObjectsIter(ctx, s.Bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, s.explain("list", folder, object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, prefix)] = object.Size
	}
	return sizes, ctx.Err() // The library ends a listing that is cancelled as if it were whole.
}

// Delete implements [Store].
func (s *S3) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.explain("delete", name, s.client.RemoveObject(ctx, s.Bucket, s.Prefix+name, minio.RemoveObjectOptions{}))
}

func (s *S3) explain(operation, name string, err error) error {
	if err == nil {
		return nil
	} else if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey || response.StatusCode == http.StatusGone {
		err = fs.ErrNotExist // Gone is Quarry's answer for bytes that it has lost.
	} else if response.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(response.Code, "QuotaExceeded") {
		err = fmt.Errorf("%w: %w", syscall.EDQUOT, err)
	}
	return &fs.PathError{Op: operation, Path: s.String() + name, Err: err}
}
