// Package verify is `sluice verify`.
package verify

import (
	"errors"

	"github.com/spf13/cobra"
)

// Command returns `sluice verify`.
func Command() *cobra.Command {
	return &cobra.Command{Use: "verify", Short: "Check the promises while nodes fail",
		RunE: func(*cobra.Command, []string) error { return errors.New("not built yet") }}
}
