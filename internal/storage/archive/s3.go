package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

const (
	s3ReadTimeout  = time.Minute
	s3ListTimeout  = time.Hour
	s3AttemptCount = 3
)

// OpenBucket returns the bucket of a validated configuration. It makes no request.
func OpenBucket(settings Settings) (Bucket, error) {
	if !settings.IsS3() {
		return newTimeoutBucket(DirectoryBucket{FileSystem: vfs.OS{}, Path: settings.Location}), nil
	}
	return openS3Bucket(settings, nil)
}

// openS3Bucket uses the client's default transport if transport is nil.
func openS3Bucket(settings Settings, transport http.RoundTripper) (Bucket, error) {
	endpoint, err := url.Parse(settings.S3Endpoint)
	if err != nil {
		return nil, err
	}
	prefix := settings.EnvironmentPrefix
	accessKey, secretKey := os.Getenv(prefix+"AWS_ACCESS_KEY_ID"), os.Getenv(prefix+"AWS_SECRET_ACCESS_KEY")
	if accessKey == "" || secretKey == "" {
		return nil, fmt.Errorf("archive %s needs the environment variables %sAWS_ACCESS_KEY_ID and %[2]sAWS_SECRET_ACCESS_KEY", settings.Location, prefix)
	}
	isSecure := endpoint.Scheme == "https"
	if transport == nil {
		if transport, err = minio.DefaultTransport(isSecure); err != nil {
			return nil, err
		}
	}
	// With fixed keys and a fixed region the client looks neither up, so it never contacts an instance
	// metadata service.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(accessKey, secretKey, os.Getenv(prefix+"AWS_SESSION_TOKEN")),
		Secure: isSecure, Region: cmp.Or(settings.S3Region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		MaxRetries: s3AttemptCount, Transport: progressTransport{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", settings.S3Endpoint, err)
	}
	// The client otherwise replaces every Amazon endpoint by its dual-stack variant.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Hostname(), ".dualstack."))
	bucketName, keyPrefix, _ := strings.Cut(strings.TrimPrefix(settings.Location, S3Scheme), "/")
	return &s3Bucket{client: minio.Core{Client: client}, name: bucketName, prefix: keyPrefix}, nil
}

type s3Bucket struct {
	client       minio.Core
	name, prefix string
}

var errMissingBucket = errors.New("the bucket does not exist")

func isMissingBucket(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return errors.Is(err, errMissingBucket) || response.Code == minio.NoSuchBucket
}

func (b *s3Bucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	statContext, cancel := context.WithTimeout(ctx, s3ReadTimeout)
	defer cancel()
	key := path.Join(b.prefix, name)
	info, err := b.client.StatObject(statContext, b.name, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		// A HEAD response has no body, so the client reports NoSuchKey for a missing bucket too.
		var hasBucket bool
		if hasBucket, err = b.client.BucketExists(statContext, b.name); hasBucket {
			return nil, fs.ErrNotExist
		}
		err = cmp.Or(err, errMissingBucket)
	}
	if err == nil && info.Size < 0 {
		err = fmt.Errorf("the response for the object %s has no Content-Length", key)
	}
	if err != nil {
		return nil, fmt.Errorf("S3 bucket %s: %w", b.name, err)
	}
	return b.newReader(ctx, key, info), nil
}

func (b *s3Bucket) newReader(ctx context.Context, key string, info minio.ObjectInfo) *vfs.Reader {
	object := &s3Object{ctx: ctx, bucket: b, key: key, entityTag: info.ETag, size: info.Size}
	return &vfs.Reader{SectionReader: io.NewSectionReader(object, 0, info.Size), Closer: io.NopCloser(nil)}
}

func (b *s3Bucket) ListObjects(ctx context.Context, directory string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, s3ListTimeout)
	defer cancel()
	prefix := path.Join(b.prefix, directory) + "/"
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, fmt.Errorf("S3 bucket %s: %w", b.name, object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, prefix))
	}
	slices.Sort(names)
	return names, ctx.Err()
}

var errS3ReadTimeout = fmt.Errorf("the read has received less than %d bytes in %v", readChunkBytes, s3ReadTimeout)

// errInterruptedBody marks the failure of a response after its headers. The S3 client repeats a request only up to those.
var errInterruptedBody = errors.New("the response was interrupted")

// s3Object makes one request for each read, unless that is interrupted. A read fails unless it gets the version that was opened.
type s3Object struct {
	ctx       context.Context
	bucket    *s3Bucket
	key       string
	entityTag string
	size      int64
}

// ReadAt resumes an interrupted response, until s3AttemptCount in a row have added no chunk.
func (o *s3Object) ReadAt(buffer []byte, offset int64) (int, error) {
	for readCount, failureCount := 0, 0; readCount < len(buffer); {
		count, err := o.readResponse(buffer[readCount:], offset+int64(readCount))
		if readCount += count; count > 0 {
			failureCount = 0
		}
		if failureCount++; err != nil && (failureCount == s3AttemptCount || !errors.Is(err, errInterruptedBody)) {
			return 0, fmt.Errorf("S3 bucket %s: %w", o.bucket.name, err)
		}
	}
	return len(buffer), nil
}

// readResponse makes one request, and returns the size of the whole chunks that it has read into buffer.
func (o *s3Object) readResponse(buffer []byte, offset int64) (count int, err error) {
	ctx, cancel := context.WithCancelCause(o.ctx)
	timer := time.AfterFunc(s3ReadTimeout, func() { cancel(errS3ReadTimeout) })
	defer func() {
		// markReadError ignores context.Canceled, but this is a failure of the storage.
		if err != nil && errors.Is(context.Cause(ctx), errS3ReadTimeout) {
			err = errS3ReadTimeout
		}
		timer.Stop()
		cancel(nil)
	}()
	body, bodyOffset, err := o.openRange(ctx, offset, int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	for count < len(buffer) {
		chunk, skippedCount := buffer[count:min(count+readChunkBytes, len(buffer))], min(offset-bodyOffset, readChunkBytes)
		if skippedCount > 0 {
			_, err = io.CopyN(io.Discard, body, skippedCount)
			chunk = nil
		} else {
			_, err = io.ReadFull(body, chunk)
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF // markReadError ignores io.EOF too.
		}
		if err != nil {
			return count, fmt.Errorf("%w: %w", errInterruptedBody, err)
		}
		count, bodyOffset = count+len(chunk), bodyOffset+skippedCount
		timer.Reset(s3ReadTimeout)
	}
	return count, nil
}

// openRange returns a body that starts at bodyOffset of the object, which is 0 if the server ignores the Range header, as HTTP permits.
func (o *s3Object) openRange(ctx context.Context, offset, length int64) (body io.ReadCloser, bodyOffset int64, err error) {
	var options minio.GetObjectOptions
	if length != o.size {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, 0, err
		}
	}
	body, info, header, err := o.bucket.client.GetObject(ctx, o.bucket.name, o.key, options)
	if err != nil {
		return nil, 0, err
	}
	switch contentRange := header.Get("Content-Range"); {
	case info.ETag != o.entityTag || (contentRange == "" && info.Size >= 0 && info.Size != o.size):
		err = errObjectReplaced
	case contentRange == "":
		return body, 0, nil
	case strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)):
		return body, offset, nil
	default:
		err = fmt.Errorf("the response has Content-Range %.60q, expected offset %d", contentRange, offset)
	}
	body.Close()
	return nil, 0, err
}
