//go:build !crashpoints

// Package crashpoint names the steps of commit and failover at which tests
// kill a node. Without the build tag "crashpoints" it compiles to nothing.
// A name is lower-case words joined by hyphens, and is used in one place.
package crashpoint

// Reach marks a named step.
func Reach(string) {}
