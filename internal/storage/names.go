package storage

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

const scheme = "s3://"

var (
	// typedScheme also matches Hadoop's spellings, and a URL that has lost a slash to path cleaning.
	typedScheme = regexp.MustCompile(`^(?i)s3[an]?:/+`)
	validBucket = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{1,254}$`)
)

// OnStore reports whether a name is an s3:// URL.
func OnStore(name string) bool { return strings.HasPrefix(name, scheme) }

// Canonical returns the one spelling of an S3 URL that a person has typed. It leaves any other text as it is.
func Canonical(typed string) (string, error) {
	prefix := typedScheme.FindString(typed)
	if prefix == "" {
		return typed, nil
	}
	url := Join(scheme + typed[len(prefix):])
	if err := CheckBucket(Bucket(url)); err != nil {
		return "", fmt.Errorf("%q is not s3://BUCKET/PATH: %w", typed, err)
	}
	return url, nil
}

// CheckBucket returns an error unless a text can be a bucket's name.
func CheckBucket(name string) error {
	if strings.ContainsAny(name, ":@") {
		return fmt.Errorf("%q is no bucket's name; give a server's address as AWS_ENDPOINT_URL, and keys in AWS's usual settings", name)
	} else if !validBucket.MatchString(name) {
		return fmt.Errorf("%q is no bucket's name", name)
	}
	return nil
}

// Bucket returns the bucket of a URL, or "" for a path.
func Bucket(name string) string {
	if !OnStore(name) {
		return ""
	}
	bucket, _ := split(name)
	return bucket
}

// split returns a URL's bucket and its clean key. No ".." leads into another bucket.
func split(url string) (bucket, key string) {
	bucket, key, _ = strings.Cut(url[len(scheme):], "/")
	return bucket, path.Clean("/" + key)[1:]
}

// IsAbs reports whether a name means the same in any working folder.
func IsAbs(name string) bool { return validBucket.MatchString(Bucket(name)) || filepath.IsAbs(name) }

// Abs returns a clean name for which IsAbs holds.
func Abs(name string) (string, error) {
	if OnStore(name) {
		return Join(name), nil
	}
	return filepath.Abs(name)
}

// Join joins the parts of a name, and cleans it.
func Join(parts ...string) string {
	if len(parts) == 0 || !OnStore(parts[0]) {
		return filepath.Join(parts...)
	}
	bucket, key := split(strings.Join(parts, "/"))
	return strings.TrimSuffix(scheme+bucket+"/"+key, "/")
}

// Dir returns the folder that holds a name. That of a bucket is the bucket.
func Dir(name string) string {
	if OnStore(name) {
		return Join(name[:max(strings.LastIndex(name, "/"), len(scheme+Bucket(name)))])
	}
	return filepath.Dir(name)
}

// Resolve follows the links in as much of an absolute name as exists.
func Resolve(name string) string {
	if OnStore(name) {
		return Join(name)
	} else if target, err := filepath.EvalSymlinks(name); err == nil || name == filepath.Dir(name) {
		return target
	}
	return filepath.Join(Resolve(filepath.Dir(name)), filepath.Base(name))
}

// Same reports whether two names are known to lead to one place. It makes no request.
func Same(one, other string) bool {
	if OnStore(one) || OnStore(other) {
		return Join(one) == Join(other)
	}
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}
