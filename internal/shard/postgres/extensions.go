package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// allowedExtensions is the setting through which sluice.install_extension learns the operator's list.
const allowedExtensions = "sluice_extensions.allowed"

var (
	extensionName = regexp.MustCompile(`^\w[\w-]*$`)
	sharePath     = regexp.MustCompile(`(?m)^share_path=(.*)$`)
)

// checkExtensions keeps a member from starting without an allowed extension. As a primary it could not read the tables that use it.
func (s *Server) checkExtensions(ctx context.Context) error {
	if len(s.Extensions) == 0 {
		return nil
	}
	shown, err := s.run(ctx, "initdb", "--show", "-D", inherited)
	shared := sharePath.FindStringSubmatch(shown)
	if err != nil || shared == nil {
		return errors.Join(errors.New("initdb does not tell where extensions are kept"), err)
	}
	places := append(filepath.SplitList(s.settings["extension_control_path"]), shared[1])
	for _, name := range s.Extensions {
		holds := func(place string) bool {
			_, err := os.Stat(filepath.Join(place, "extension", name+".control"))
			return err == nil
		}
		if !extensionName.MatchString(name) || !slices.ContainsFunc(places, holds) {
			return fmt.Errorf("the PostgreSQL in %s lacks the extension %q: install its package on this machine, or leave out --extension", s.Install.Bin, name)
		}
	}
	return nil
}
