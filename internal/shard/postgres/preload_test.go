package postgres

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// A backend has what its postmaster had loaded, whatever a package has put on the disk since.
func TestTheLibrariesThatSluiceNeedsAreLoadedAtTheStart(t *testing.T) {
	a := lonePrimary(t)
	loaded := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", a.PID()))))
	for _, library := range []string{"plpgsql", "libpqwalreceiver", "dblink", "pageinspect", "amcheck"} {
		if !strings.Contains(loaded, "/"+library+".so") {
			t.Errorf("%s is not loaded", library)
		}
	}
}
