//go:build !(linux && amd64)

package process

import (
	"errors"
	"time"
)

func setClock(int, time.Duration) error {
	return errors.New("moving one process's clock needs Linux on x86-64")
}
