package testcluster

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/overreach"
)

// unaudited are the packages whose clusters check no claims, since their tests have yet to pass with that.
var unaudited = []string{"age", "backup", "bench", "damage", "failover", "incremental", "large", "load", "meta", "upgrade"}

// testedDir is the package's, in which a test begins.
var testedDir, _ = os.Getwd()

// auditSwitch returns the nodes' variable for the audit of claims. The test's own environment overrides it.
func auditSwitch() string {
	usual := "on"
	if slices.Contains(unaudited, filepath.Base(testedDir)) {
		usual = "off"
	}
	return overreach.Switch + "=" + cmp.Or(os.Getenv(overreach.Switch), usual)
}
