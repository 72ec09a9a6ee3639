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
	// s3PartBytes is the upload buffer. With the 10,000 parts of S3 it allows objects of 156 GiB.
	s3PartBytes    = 16 << 20
	s3ReadTimeout  = time.Minute
	s3ListTimeout  = time.Hour
	s3WriteTimeout = 6 * time.Hour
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
	accessKey, secretKey := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if accessKey == "" || secretKey == "" {
		return nil, fmt.Errorf("archive %s needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", settings.Location)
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
		Creds:  credentials.NewStaticV4(accessKey, secretKey, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: isSecure, Region: cmp.Or(settings.S3Region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		MaxRetries: s3AttemptCount, Transport: progressTransport{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", settings.S3Endpoint, err)
	}
	// The client otherwise replaces every Amazon endpoint by its dual-stack variant.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Hostname(), ".dualstack."))
	bucketName, prefix, _ := strings.Cut(strings.TrimPrefix(settings.Location, S3Scheme), "/")
	return &s3Bucket{client: minio.Core{Client: client}, name: bucketName, prefix: prefix}, nil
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

// errIncompleteContent hides the cause from the client, which takes io.ErrUnexpectedEOF for the end.
var errIncompleteContent = errors.New("the content of the object is incomplete")

func (b *s3Bucket) WriteObject(ctx context.Context, name string, writeContent func(io.Writer) error) error {
	ctx, cancel := context.WithTimeout(ctx, s3WriteTimeout)
	defer cancel()
	reader, writer := io.Pipe()
	uploadResult := make(chan error, 1)
	go func() {
		// A bucket with Object Lock requires a checksum, and every S3 service knows Content-MD5.
		options := minio.PutObjectOptions{PartSize: s3PartBytes, SendContentMd5: true}
		_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), reader, -1, options)
		reader.CloseWithError(err)
		uploadResult <- err
	}()
	err := writeContent(writer)
	if err != nil {
		writer.CloseWithError(errIncompleteContent)
	}
	writer.Close()
	return cmp.Or(err, <-uploadResult)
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
	if err != nil {
		return nil, fmt.Errorf("S3 bucket %s: %w", b.name, err)
	}
	object := &s3Object{ctx: ctx, bucket: b, key: key, entityTag: info.ETag, size: info.Size}
	return &vfs.Reader{SectionReader: io.NewSectionReader(object, 0, info.Size), Closer: io.NopCloser(nil)}, nil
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

// s3Object makes one request for each read, which fails unless it gets the version that was opened.
type s3Object struct {
	ctx       context.Context
	bucket    *s3Bucket
	key       string
	entityTag string
	size      int64
}

func (o *s3Object) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithCancelCause(o.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s3ReadTimeout, func() { cancel(errS3ReadTimeout) })
	defer timer.Stop()
	var options minio.GetObjectOptions
	isWhole := int64(len(buffer)) == o.size
	if !isWhole {
		if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
			return 0, err
		}
	}
	body, info, _, err := o.bucket.client.GetObject(ctx, o.bucket.name, o.key, options)
	if err == nil {
		defer body.Close()
		if info.ETag != o.entityTag || (isWhole && info.Size >= 0 && info.Size != o.size) {
			return 0, errObjectReplaced
		}
		for chunk := range slices.Chunk(buffer, readChunkBytes) {
			if _, err = io.ReadFull(body, chunk); err != nil {
				break
			}
			timer.Reset(s3ReadTimeout)
		}
	}
	if err != nil {
		// markReadError ignores context.Canceled and io.EOF, but these two cases are failures of the storage.
		if errors.Is(context.Cause(ctx), errS3ReadTimeout) {
			err = errS3ReadTimeout
		} else if body != nil && errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return 0, fmt.Errorf("S3 bucket %s: %w", o.bucket.name, err)
	}
	return len(buffer), nil
}
