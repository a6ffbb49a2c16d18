// Package scenarios holds the one scenario that an installed command has without a checkout.
package scenarios

import _ "embed"

// Demo is what `replayaudit drill demo` plays.
//
//go:embed demo.toml
var Demo string
