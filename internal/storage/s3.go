package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// maxObjects is far more than a checkpoint has. A host chooses which prefix is listed.
	maxObjects = 1 << 21
	// An upload has at most maxParts, which is S3's limit, each of at least partBytes.
	maxParts, partBytes = 10_000, 16 << 20
)

type store struct{}

// object describes an object, or a prefix that has some. It is an fs.FileInfo and an fs.DirEntry.
type object struct {
	name, tag string
	size      int64
	written   time.Time
	mode      fs.FileMode
}

// describe keeps whole seconds, since a listing gives more of the time than a HEAD does.
func describe(key string, size *int64, written *time.Time, tag *string) object {
	return object{name: path.Base(key), size: aws.ToInt64(size), written: aws.ToTime(written).Truncate(time.Second), tag: aws.ToString(tag)}
}

func prefix(key string) object { return object{name: path.Base(key), mode: fs.ModeDir} }

func (o object) Name() string               { return o.name }
func (o object) Size() int64                { return o.size }
func (o object) ModTime() time.Time         { return o.written }
func (o object) Mode() fs.FileMode          { return o.mode }
func (o object) Type() fs.FileMode          { return o.mode }
func (o object) IsDir() bool                { return o.mode.IsDir() }
func (o object) Sys() any                   { return nil }
func (o object) Info() (fs.FileInfo, error) { return o, nil }

// list calls more with what is in a folder, or with all objects beneath it, until that returns false. Each has its name
// from the folder. It passes over the empty objects by which some tools show folders.
func (store) list(folder string, how s3.ListObjectsV2Input, more func(name string, o object) bool) error {
	for count := 0; count < maxObjects; {
		var page *s3.ListObjectsV2Output
		err := call(folder, func(r request) (err error) {
			how.Bucket, how.Prefix = r.bucket, aws.String(strings.TrimPrefix(*r.key+"/", "/"))
			page, err = r.client.ListObjectsV2(r.ctx, &how, r.inRegion)
			if err == nil && page.IsTruncated == nil { // The SDK takes an empty reply, or a proxy's page, for an empty listing.
				err = errors.New("its reply is no listing")
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, each := range page.Contents {
			if key := aws.ToString(each.Key); !strings.HasSuffix(key, "/") && !more(strings.TrimPrefix(key, *how.Prefix), describe(key, each.Size, each.LastModified, each.ETag)) {
				return nil
			}
		}
		for _, each := range page.CommonPrefixes {
			if key := aws.ToString(each.Prefix); !more(path.Base(key), prefix(key)) {
				return nil
			}
		}
		if !*page.IsTruncated {
			return nil
		}
		count, how.ContinuationToken = count+max(1, len(page.Contents)+len(page.CommonPrefixes)), page.NextContinuationToken
	}
	return fmt.Errorf("%s: %w: it holds too many objects", folder, ErrStore)
}

// stat lists whatever a HEAD does not find. That also tells a missing key from a missing bucket.
func (s store) stat(name string, _ bool) (found fs.FileInfo, err error) {
	_, key := split(name)
	if key != "" {
		err = call(name, func(r request) error {
			head, err := r.client.HeadObject(r.ctx, &s3.HeadObjectInput{Bucket: r.bucket, Key: r.key}, r.inRegion)
			if replyIn(err).StatusCode == http.StatusNotFound {
				return fs.ErrNotExist
			} else if err == nil && !strings.Contains(aws.ToString(head.ContentType), "directory") { // Some stores have real folders.
				found = describe(key, head.ContentLength, head.LastModified, head.ETag)
			}
			return err
		})
		if found != nil || err != nil && !IsAbsent(err) {
			return found, err
		}
	}
	exists := key == ""
	err = s.list(name, s3.ListObjectsV2Input{MaxKeys: aws.Int32(8)}, func(string, object) bool { exists = true; return false })
	if err != nil || !exists {
		return nil, cmp.Or(err, absent(name))
	}
	return prefix(name), nil
}

func (s store) visit(folder string, more func(fs.DirEntry) bool) error {
	_, key := split(folder)
	exists := key == ""
	err := s.list(folder, s3.ListObjectsV2Input{Delimiter: aws.String("/")}, func(_ string, o object) bool { exists = true; return more(o) })
	if err == nil && !exists {
		return absent(folder)
	}
	return err
}

func (s store) survey(folder string) (Survey, error) {
	all := map[string]object{}
	err := s.list(folder, s3.ListObjectsV2Input{}, func(name string, o object) bool { all[name] = o; return true })
	return func(name string, _ bool) (fs.FileInfo, error) {
		if o, exists := all[path.Clean(name)]; exists {
			return o, nil
		}
		return nil, cmp.Or(err, absent(Join(folder, name)))
	}, err
}

// download reads one version of an object. After a broken connection it goes on where it was.
type download struct {
	url     string
	offset  int64
	object  object
	body    io.ReadCloser
	release func()
}

func (store) open(name string, offset int64, _ bool) (io.ReadCloser, fs.FileInfo, error) {
	d := &download{url: name, offset: offset}
	if err := patiently(d.begin); err != nil {
		return nil, nil, err
	}
	return d, d.object, nil
}

// begin limits only the wait for the reply, since its body may take hours.
func (d *download) begin() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer time.AfterFunc(callLimit, cancel).Stop()
	stop := hurry(cancel)
	release := func() { stop(); cancel() }
	err := callIn(ctx, d.url, func(r request) error {
		get := &s3.GetObjectInput{Bucket: r.bucket, Key: r.key}
		if d.offset > 0 {
			get.Range = aws.String(fmt.Sprintf("bytes=%d-", d.offset))
		}
		if d.object.tag != "" {
			get.IfMatch = &d.object.tag
		}
		got, err := r.client.GetObject(r.ctx, get, r.inRegion)
		if err != nil {
			return err
		} else if got.ContentLength == nil || d.offset > 0 && got.ContentRange == nil {
			return errors.Join(errors.New("its reply does not say which bytes it has"), got.Body.Close())
		}
		d.body, d.release, d.object = got.Body, release, describe(*r.key, aws.Int64(d.offset+*got.ContentLength), got.LastModified, got.ETag)
		return nil
	})
	if err != nil {
		release()
	}
	return err
}

func (d *download) Read(into []byte) (int, error) {
	for try := 1; d.offset < d.object.size; try++ {
		n, err := d.body.Read(into)
		if d.offset += int64(n); n > 0 || err == nil {
			return n, nil
		}
		if d.Close(); try < tries {
			time.Sleep(pause(try - 1))
			err = patiently(d.begin)
		}
		if err != nil { // Not even absence says anything of the version that was being read.
			return 0, fmt.Errorf("%s: %w while it was read: %v", d.url, ErrStore, err)
		}
	}
	return 0, io.EOF
}

func (d *download) Close() error {
	defer d.release()
	return d.body.Close()
}

func (store) refresh(string)        {}
func (store) mkdirAll(string) error { return nil }

func (store) writeFile(name string, data []byte) error {
	return call(name, func(r request) error {
		_, err := r.client.PutObject(r.ctx, &s3.PutObjectInput{Bucket: r.bucket, Key: r.key, Body: bytes.NewReader(data)}, r.inRegion)
		return err
	})
}

func (s store) replace(name, _ string, data []byte) error { return s.writeFile(name, data) }

func (s store) writeWithin(folder, name string, data []byte) error {
	return s.writeFile(Join(folder, name), data)
}

func (s store) markWithin(folder, name string) error { return s.writeWithin(folder, name, nil) }

func (s store) moveNote(from, to string) error {
	if err := s.writeFile(to, nil); err != nil {
		return err
	}
	return s.remove(from)
}

func (store) remove(name string) error {
	err := call(name, func(r request) error {
		_, err := r.client.DeleteObject(r.ctx, &s3.DeleteObjectInput{Bucket: r.bucket, Key: r.key}, r.inRegion)
		return err
	})
	return Failure(err)
}

func (s store) removeAll(name string) error {
	if _, key := split(name); key == "" {
		return fmt.Errorf("%s is a whole bucket, and is not deleted", name)
	}
	all, ctx := errgroup.WithContext(context.Background())
	all.SetLimit(atOnce)
	err := s.list(name, s3.ListObjectsV2Input{}, func(within string, _ object) bool {
		if path.Clean("/"+within) == "/"+within { // Another tool's key with ".." in it would lead elsewhere.
			all.Go(func() error { return s.remove(Join(name, within)) })
		}
		return ctx.Err() == nil
	})
	if err = cmp.Or(all.Wait(), err); err != nil {
		return err
	}
	return s.remove(name)
}

// Upload copies a local file of any size to a URL. The object appears whole, or not at all.
func Upload(ctx context.Context, from, url string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return callIn(ctx, url, func(r request) error {
		if info.Size() > partBytes {
			return r.uploadParts(file, info.Size())
		}
		_, err := r.client.PutObject(r.ctx, &s3.PutObjectInput{Bucket: r.bucket, Key: r.key, Body: io.NewSectionReader(file, 0, info.Size())}, r.inRegion)
		return err
	})
}

func (r request) uploadParts(file io.ReaderAt, size int64) error {
	upload, err := r.client.CreateMultipartUpload(r.ctx, &s3.CreateMultipartUploadInput{Bucket: r.bucket, Key: r.key}, r.inRegion)
	if err != nil {
		return err
	}
	length := max(partBytes, size/maxParts+1)
	parts := make([]types.CompletedPart, (size+length-1)/length)
	all, ctx := errgroup.WithContext(r.ctx)
	all.SetLimit(atOnce)
	for i := range parts {
		all.Go(func() error {
			number, from := aws.Int32(int32(i+1)), int64(i)*length
			part, err := r.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: r.bucket, Key: r.key, UploadId: upload.UploadId, PartNumber: number, Body: io.NewSectionReader(file, from, min(length, size-from)),
			}, r.inRegion)
			if err == nil {
				parts[i] = types.CompletedPart{ETag: part.ETag, PartNumber: number}
			}
			return err
		})
	}
	if err = all.Wait(); err == nil {
		_, err = r.client.CompleteMultipartUpload(r.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: r.bucket, Key: r.key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}, r.inRegion)
		if replyIn(err).StatusCode == http.StatusNotFound { // A try whose reply was lost may have ended the upload.
			if head, unseen := r.client.HeadObject(r.ctx, &s3.HeadObjectInput{Bucket: r.bucket, Key: r.key}, r.inRegion); unseen == nil && aws.ToInt64(head.ContentLength) == size {
				return nil
			}
		}
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), stallLimit)
		defer cancel()
		_, _ = r.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: r.bucket, Key: r.key, UploadId: upload.UploadId}, r.inRegion)
	}
	return err
}
