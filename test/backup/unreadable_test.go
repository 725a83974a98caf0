package backup_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func TestALargeFileThatItsSourceRefusesCostsOnlyItself(t *testing.T) {
	c, bucket := begin(t)
	for _, refusal := range []*client.Error{{Status: http.StatusNotFound, Code: client.ErrNotFound}, {Status: http.StatusGone, Code: client.ErrDataLost}} {
		refused, sound := oldFile(make([]byte, 2*mib), bucket+"/refused"), bucket+"/"+string(refusal.Code)
		refused.Open = func(context.Context) io.Reader {
			return io.MultiReader(bytes.NewReader(make([]byte, mib)), iotest.ErrReader(refusal))
		}
		wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{refused.Names[0]: restore.Failed, sound: restore.Restored},
			refused, oldFile([]byte("content"), sound))
	}
}
