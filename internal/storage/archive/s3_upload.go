package archive

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // A bucket with Object Lock requires a checksum, and every S3 service knows Content-MD5.
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// s3PartBytes is the upload buffer. With the 10,000 parts of S3 it allows objects of 156 GiB.
	s3PartBytes    = 16 << 20
	s3WriteTimeout = 6 * time.Hour
	// s3AbortTimeout is short, because it can delay the stop of a node.
	s3AbortTimeout = 2 * time.Second
)

// s3Upload sends an object in one request, or in parts if it exceeds s3PartBytes. The client's own streaming upload
// omits If-None-Match from the request that completes it.
type s3Upload struct {
	ctx    context.Context
	bucket *s3Bucket
	key    string
	buffer []byte
	// uploadID is empty before the first part.
	uploadID string
	parts    []minio.CompletePart
}

func (b *s3Bucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	ctx, cancel := context.WithTimeout(ctx, s3WriteTimeout)
	defer cancel()
	upload := &s3Upload{ctx: ctx, bucket: b, key: path.Join(b.prefix, name)}
	err := writeContent(upload)
	if err == nil && upload.uploadID != "" {
		err = upload.sendPart()
	}
	if err == nil {
		err = upload.completeObject(mode)
	}
	if err != nil && upload.uploadID != "" {
		abortContext, cancelAbort := context.WithTimeout(context.WithoutCancel(ctx), s3AbortTimeout)
		defer cancelAbort()
		_ = b.client.AbortMultipartUpload(abortContext, b.name, upload.key, upload.uploadID) // Remaining parts are no object.
	}
	return err
}

func (u *s3Upload) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if len(u.buffer) == s3PartBytes {
			if err := u.sendPart(); err != nil {
				return 0, err
			}
		}
		count := min(len(remaining), s3PartBytes-len(u.buffer))
		u.buffer, remaining = append(u.buffer, remaining[:count]...), remaining[count:]
	}
	return len(data), nil
}

func (u *s3Upload) computeChecksum() string {
	checksum := md5.Sum(u.buffer) //nolint:gosec // See the import.
	return base64.StdEncoding.EncodeToString(checksum[:])
}

func (u *s3Upload) sendPart() (err error) {
	client, bucketName := u.bucket.client, u.bucket.name
	if u.uploadID == "" {
		if u.uploadID, err = client.NewMultipartUpload(u.ctx, bucketName, u.key, minio.PutObjectOptions{}); err != nil {
			return err
		}
	}
	part, err := client.PutObjectPart(u.ctx, bucketName, u.key, u.uploadID, len(u.parts)+1, bytes.NewReader(u.buffer), int64(len(u.buffer)),
		minio.PutObjectPartOptions{Md5Base64: u.computeChecksum()})
	u.parts, u.buffer = append(u.parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag}), u.buffer[:0]
	return err
}

// completeObject makes the object visible. It checks the condition of mode itself too, because a service may ignore the header.
func (u *s3Upload) completeObject(mode WriteMode) error {
	options, err := u.checkCondition(mode)
	if err != nil {
		return err
	}
	err = u.sendCompletion(options)
	switch statusCode := minio.ToErrorResponse(err).StatusCode; {
	case mode == CreateObject && statusCode == http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %w", fs.ErrExist, err)
	case mode != ReplaceObject && (statusCode == http.StatusPreconditionFailed || statusCode == http.StatusNotImplemented):
		// If the condition still holds, the service does not support its header.
		if _, err := u.checkCondition(mode); err != nil {
			return err
		}
		return u.sendCompletion(minio.PutObjectOptions{})
	}
	return err
}

// checkCondition fails if mode does not allow the write now, and returns the options that make the service check that again.
func (u *s3Upload) checkCondition(mode WriteMode) (options minio.PutObjectOptions, err error) {
	if mode == ReplaceObject {
		return options, nil
	}
	info, err := u.bucket.client.StatObject(u.ctx, u.bucket.name, u.key, minio.StatObjectOptions{})
	switch {
	case mode == CreateObject && minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		options.SetMatchETagExcept("*")
		return options, nil
	case err != nil:
		return options, err
	case mode == CreateObject:
		return options, fs.ErrExist
	default:
		options.SetMatchETag(info.ETag)
		return options, mode.checkReplacedContent(u.bucket.newReader(u.ctx, u.key, info))
	}
}

func (u *s3Upload) sendCompletion(options minio.PutObjectOptions) (err error) {
	client, bucketName := u.bucket.client, u.bucket.name
	if u.uploadID == "" {
		_, err = client.PutObject(u.ctx, bucketName, u.key, bytes.NewReader(u.buffer), int64(len(u.buffer)), u.computeChecksum(), "", options)
	} else {
		_, err = client.CompleteMultipartUpload(u.ctx, bucketName, u.key, u.uploadID, u.parts, options)
	}
	return err
}
