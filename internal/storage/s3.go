package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	callTimeout     = 30 * time.Second
	downloadTimeout = 10 * time.Minute
	tries           = 4
)

// connect sets the client up from AWS's usual variables and files, at the first use of a store.
var connect = sync.OnceValues(func() (*minio.Client, error) {
	given := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), os.Getenv("FSSPEC_S3_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(given)
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q: give http://HOST:PORT or https://HOST", given)
	}
	keys := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	hasOwnRole := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != ""
	if hasOwnRole || !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		keys = append(keys, &credentials.IAM{})
	}
	return minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewChainCredentials(keys), Secure: endpoint.Scheme != "http", MaxRetries: tries})
})

// object is a place on the store.
type object struct {
	client      *minio.Client
	bucket, key string
}

// call runs requests about one place, within a time limit, and sorts their error.
func call(name string, do func(context.Context, object) error) error {
	client, err := connect()
	if err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		bucket, key, _ := strings.Cut(Join(name)[len(scheme):], "/")
		err = do(ctx, object{client, bucket, key})
	}
	if isAbsent(err) {
		return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	} else if err != nil {
		return fmt.Errorf("%s: %w: %v", name, ErrStore, err)
	}
	return nil
}

// isAbsent is false for a missing bucket, which more likely means that this machine has the wrong endpoint.
func isAbsent(err error) bool {
	return err == fs.ErrNotExist || minio.ToErrorResponse(err).Code == minio.NoSuchKey
}

// each calls visit with the names and descriptions of what is in a folder, until that returns false.
func (o object) each(ctx context.Context, how minio.ListObjectsOptions, visit func(string, minio.ObjectInfo) bool) error {
	how.Prefix = strings.TrimPrefix(o.key+"/", "/")
	for found := range o.client.ListObjectsIter(ctx, o.bucket, how) {
		if found.Err != nil || !visit(strings.TrimPrefix(found.Key, how.Prefix), found) {
			return found.Err
		}
	}
	return ctx.Err()
}

// info describes an object. A folder's has only a Key, which ends in a slash.
type info struct{ object minio.ObjectInfo }

func (i info) Name() string       { return path.Base(i.object.Key) }
func (i info) Size() int64        { return i.object.Size }
func (i info) ModTime() time.Time { return i.object.LastModified }
func (i info) IsDir() bool        { return strings.HasSuffix(i.object.Key, "/") }

// Sys returns a string that changes with the contents.
func (i info) Sys() any { return i.object.ETag }

func (i info) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir
	}
	return 0
}

func statObject(name string) (found fs.FileInfo, err error) {
	err = call(name, func(ctx context.Context, o object) error {
		if o.key != "" {
			head, err := o.client.StatObject(ctx, o.bucket, o.key, minio.StatObjectOptions{})
			if err == nil {
				found = info{head}
			}
			if !isAbsent(err) {
				return err
			}
		}
		err := o.each(ctx, minio.ListObjectsOptions{MaxKeys: 1}, func(string, minio.ObjectInfo) bool {
			found = info{minio.ObjectInfo{Key: o.key + "/"}}
			return false
		})
		if found == nil {
			return cmp.Or(err, fs.ErrNotExist)
		}
		return nil
	})
	return found, err
}

// StatAll describes all objects beneath a folder on a store, by their names from there. A request covers a thousand.
func StatAll(folder string) (map[string]fs.FileInfo, error) {
	all := map[string]fs.FileInfo{}
	return all, call(folder, func(ctx context.Context, o object) error {
		return o.each(ctx, minio.ListObjectsOptions{Recursive: true}, func(name string, found minio.ObjectInfo) bool {
			all[name] = info{found}
			return true
		})
	})
}

func listObjects(folder string) (names []string, err error) {
	err = call(folder, func(ctx context.Context, o object) error {
		return o.each(ctx, minio.ListObjectsOptions{}, func(name string, _ minio.ObjectInfo) bool {
			if name != "" {
				names = append(names, strings.TrimSuffix(name, "/"))
			}
			return len(names) < maxNames
		})
	})
	return names, err
}

type download struct {
	io.ReadCloser
	info   info
	cancel func()
}

func (d download) Stat() (fs.FileInfo, error) { return d.info, nil }

func (d download) Read(into []byte) (int, error) {
	n, err := d.ReadCloser.Read(into)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %v", ErrStore, err)
	}
	return n, err
}

func (d download) Close() error {
	defer d.cancel()
	return d.ReadCloser.Close()
}

func openObject(name string) (file fs.File, err error) {
	err = call(name, func(opening context.Context, o object) error {
		ctx, cancel := context.WithTimeout(context.Background(), downloadTimeout)
		stop := context.AfterFunc(opening, cancel)
		body, head, _, err := minio.Core{Client: o.client}.GetObject(ctx, o.bucket, o.key, minio.GetObjectOptions{})
		if stop(); err != nil {
			cancel()
			return err
		}
		file = download{body, info{head}, cancel}
		return nil
	})
	return file, err
}

func putObject(name string, data []byte) error {
	return call(name, func(ctx context.Context, o object) error {
		_, err := o.client.PutObject(ctx, o.bucket, o.key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true})
		return err
	})
}

func removeObjects(name string) error {
	beneath, err := StatAll(name)
	beneath[""] = nil
	for each := range beneath {
		if err == nil {
			err = call(Join(name, each), func(ctx context.Context, o object) error {
				return o.client.RemoveObject(ctx, o.bucket, o.key, minio.RemoveObjectOptions{})
			})
		}
	}
	return err
}
