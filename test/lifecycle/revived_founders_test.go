package lifecycle_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Over the years each of the three founding machines dies, and another meta node restarts before it is replaced.
func TestTheLastFounderThatIsRevivedElsewhereFindsItsCluster(t *testing.T) {
	t.Parallel()
	const roles = ", roles: [meta, store, gateway]}"
	cluster := testcluster.Deploy(t, "{host: 127.0.0.11"+roles, "{host: 127.0.0.12"+roles, "{host: 127.0.0.13"+roles)
	for machine := 1; machine <= 3; machine++ {
		name := func(role string) string { return fmt.Sprint(role, "-", machine) }
		host := fmt.Sprint("127.0.0.2", machine)
		for _, role := range []string{"meta", "store", "gateway"} {
			cluster.Node(name(role)).Kill(t)
		}
		cluster.Node(fmt.Sprint("meta-", machine%3+1)).RestartWithoutMarks(t)
		cluster.Invoke(t, "node", "revive", name("meta"), "--accept-loss", "--host", host).Must(t)
		cluster.StartNew(t)
		testcluster.Eventually(t, 90*time.Second, func() error {
			if !cluster.Invoke(t, "node", "list").Succeeds() || !cluster.Invoke(t, "ls", "default").Succeeds() {
				return fmt.Errorf("the cluster does not serve with %s revived on %s", name("meta"), host)
			}
			return nil
		})
		if machine == 3 {
			return
		}
		for _, role := range []string{"store", "gateway"} {
			replaceOn(t, cluster, name(role), host)
		}
	}
}

func TestTwoRevivedFoundersFindAMetaNodeThatJoinedLater(t *testing.T) {
	t.Parallel()
	const roles = ", roles: [meta, store, gateway]}"
	cluster := testcluster.Deploy(t, "{host: 127.0.0.11"+roles, "{host: 127.0.0.12"+roles, "{host: 127.0.0.13"+roles)
	replaceOn(t, cluster, "meta-1", "127.0.0.21")
	for i := 2; i <= 3; i++ {
		cluster.Node(fmt.Sprint("meta-", i)).Kill(t)
	}
	time.Sleep(10 * time.Second) // Until their own polls lapse, others could vouch for the survivor.
	for i := 2; i <= 3; i++ {
		cluster.Invoke(t, "node", "revive", fmt.Sprint("meta-", i), "--accept-loss", "--host", fmt.Sprint("127.0.0.2", i)).Must(t)
	}
	cluster.StartNew(t)
	testcluster.Eventually(t, 90*time.Second, func() error {
		if !cluster.Invoke(t, "ls", "default").Succeeds() {
			return errors.New("the cluster does not serve with two founders revived")
		}
		return nil
	})
}

func replaceOn(t *testing.T, cluster *testcluster.Deployment, node, host string) {
	t.Helper()
	replace := cluster.Invoke(t, "node", "replace", node, "--host", host)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if replace.Output() == "" {
			return errors.New("quarry node replace has not said where to move the identity")
		}
		return nil
	})
	cluster.StartNew(t)
	replace.Must(t)
}
