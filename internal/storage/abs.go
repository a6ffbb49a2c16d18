package storage

import (
	"os"
	"path/filepath"
	"strings"
)

// Abs is filepath.Abs, but reads ".." as the system does. That one takes it for the parent of a link, and the working
// folder's name may have links too.
func Abs(path string) (string, error) {
	end := strings.LastIndex("/"+path+"/", "/../") + 2
	if end < 2 {
		return filepath.Abs(path)
	}
	above := path[:end]
	if !filepath.IsAbs(path) {
		working, err := os.Getwd()
		if err != nil {
			return "", err
		}
		above = working + "/" + above
	}
	above, err := filepath.EvalSymlinks(above)
	if err != nil {
		return "", err
	}
	return filepath.Join(above, path[end:]), nil
}
