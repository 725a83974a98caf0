package lifecycle_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// All meta nodes are restored from one moment. Since then, a drain has moved replicas.
func TestRecoverStartsABackupFromBeforeReplicasMoved(t *testing.T) {
	t.Parallel()
	for name, drained := range map[string][]string{"nothing moved": nil, "after a drain": {"meta-1"}} {
		t.Run(name, func(t *testing.T) {
			cluster := start(t, testcluster.Options{Meta: 4, Gateways: 1})
			metas, log := cluster.Role("meta"), cluster.File(t, "log")
			log.Append([]byte("before the backup\n"))
			backups := map[*testcluster.Node]string{}
			for _, meta := range metas {
				meta.Kill(t)
			}
			for _, meta := range metas {
				backups[meta] = meta.CopyDir(t)
				meta.Restart(t)
			}
			cluster.WaitHealthy(t)
			for _, node := range drained {
				cluster.ChangeNodes(t, "drain", node)
			}
			if _, err := log.AppendOnce(t.Context(), []byte("after the backup\n")); err != nil {
				t.Fatal(err)
			}
			time.Sleep(4 * time.Second) // The stores hear of it.

			for _, meta := range metas {
				meta.Kill(t)
			}
			for _, meta := range metas {
				meta.Restore(t, backups[meta])
				meta.Restart(t)
			}
			time.Sleep(10 * time.Second) // The groups find that they are outdated.
			var recovery *testcluster.Invocation
			for range 2 {
				if recovery = testcluster.Invoke(t, "--cluster", cluster.Dir, "recover", "--accept-loss"); recovery.Succeeds() {
					break
				}
			}
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
				status := testcluster.Invoke(t, "--cluster", cluster.Dir, "status")
				if status.Succeeds() {
					return
				}
				if time.Now().After(deadline) {
					t.Fatalf("the cluster is not healthy a minute after quarry recover, which said: %s\n%s", recovery.Output(), status.Output())
				}
			}
		})
	}
}
