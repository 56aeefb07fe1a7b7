package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v2"
)

// configurable lets a command take each flag that its command line lacks from
// the environment, or else from a configuration file. If any flags are named, only those are taken.
func configurable(cmd *cobra.Command, only ...string) *cobra.Command {
	path := cmd.Flags().String("config", "", "read flags from this YAML `file`; $SLUICE_FLAG_NAME and the command line override it")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		file := cmp.Or(*path, os.Getenv(envName("config")))
		settings, err := readConfig(file, cmd.Root())
		if err != nil {
			return err
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Changed || err != nil || only != nil && !slices.Contains(only, flag.Name) {
				return
			}
			values, source := settings[flag.Name], file
			if value := os.Getenv(envName(flag.Name)); value != "" {
				values, source = setting{value}, "$"+envName(flag.Name)
			}
			if err = setFlag(cmd.Flags(), flag, values); err != nil {
				err = fmt.Errorf("%s: %w", source, err)
			}
		})
		return errors.Join(err, refuseNegative(cmd.Flags()))
	}
	return cmd
}

func refuseNegative(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); (kind == "int" || kind == "duration") && strings.HasPrefix(flag.Value.String(), "-") {
			err = fmt.Errorf("--%s must not be negative", flag.Name)
		}
	})
	return err
}

func envName(flag string) string {
	return "SLUICE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, values setting) error {
	if _, isList := flag.Value.(pflag.SliceValue); !isList && len(values) > 1 {
		return fmt.Errorf("%s takes one value, not a list", flag.Name)
	}
	for _, value := range values {
		if err := flags.Set(flag.Name, value); err != nil {
			return err
		}
	}
	return nil
}

// setting is a value or a list of values, as they were written.
type setting []string

func (s *setting) UnmarshalYAML(decode func(any) error) error {
	var one string
	if decode(&one) == nil {
		*s = setting{one}
		return nil
	}
	return decode((*[]string)(s))
}

// readConfig accepts the flags of every command that reads the file, so that all nodes can share one.
func readConfig(path string, root *cobra.Command) (settings map[string]setting, err error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	if err := yaml.UnmarshalStrict(text, &settings); err != nil {
		return nil, fmt.Errorf("%s must have one `flag-name: value` on each line: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		takes := func(cmd *cobra.Command) bool { return cmd.Flag("config") != nil && cmd.Flag(name) != nil }
		if !slices.ContainsFunc(root.Commands(), takes) {
			return nil, fmt.Errorf("%s: no node has a setting %q; the names are those in `sluice meta|shard|gateway --help`", path, name)
		}
	}
	return settings, nil
}

// byteSize is a flag such as 256MiB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string { return fmt.Sprint(int64(*b)) }

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || int64(n) < 0 {
		return errors.New("want a size such as 256MiB")
	}
	*b = byteSize(n)
	return nil
}

// filePath is a flag that is made absolute, so that it can be passed on to a node in another directory.
type filePath string

func (p *filePath) Type() string { return "file" }

func (p *filePath) String() string { return string(*p) }

func (p *filePath) Set(text string) error {
	path, err := filepath.Abs(text)
	*p = filePath(path)
	return err
}
