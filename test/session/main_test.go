// Package session tests what clients see of a gateway, on a real cluster.
package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

func connect(t testing.TB, gateway int) testcluster.Session { return cluster.Session(t, gateway) }
